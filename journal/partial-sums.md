# Partial sums

With 9 nodes and 3 replicas, the leader holds a third of the segments. It needed 4 to 9 s after the
last acknowledgement to fetch and merge the rest of a 1 GB round ([separate-machines](separate-machines.md)).

## Options

A sum of 1,333 updates at 1% density is dense. It needs 2 to 4 bytes per parameter, or 42 to 61 MB,
against 113 MB for the segments themselves. That decided the design; only the last row was built.

| Design | The leader receives, for 12,000 updates | Why not |
|---|---|---|
| It fetches every segment | 667 MB while collecting | The old design |
| Every node sends the sum of what it wrote | 8 sums, about 350 MB, all after the seal | Hardly better |
| Every node sums one range of indices of all segments | 1 sum, in 8 parts | Nearly every payload byte crosses the network once more, and any failed node delays the round |
| Every third node of the ring sums what it holds | 2 sums, 96 MB, after the seal | Chosen: no segment moves, and 3 nodes work as before |

A request names all segments of the sum, so the peer's state is only a cache. There is no session to
resume, and two leaders can use one peer. The response repeats the keys. The peer runs in the storage
process, because that already has a port between nodes; a new port would break existing firewalls.

## What went wrong

- **A timeout for the size of the work.** 2 s plus the share at 50 MB/s excluded a busy peer in three
  of nine runs, and for the whole version. The leader then needed up to 7.5 s after the seal. Now the
  timeout is long, a status request detects a silent peer within 5 s, and a failed peer is probed.
- **The early addition delayed the seal**, because it ran in the leader's polling step. It is now a task.
- **MessagePack with a list of chunks** took 0.41 s to encode. One NumPy buffer takes 0.05 to 0.3 s.
  First use of a page costs 4 ms per MB on these machines, more than encoding it.
- **The cache after an exception.** Found by reading: a `MemoryError` in the kernel would have left a
  part of a segment in a sum that the next request returns. The leader's process exits in that case,
  but the peer's does not. Only a successful request now keeps the cache.

## What remains

From the seal to the version, 9 nodes take 1.0 to 1.5 s at best, of which the transfers are 0.5 to 1.0 s.
Raw TCP took 0.25 to 0.85 s for 48 MB, depending on the pair of machines. Packing bits instead of bytes
would save an estimated third of that, and sending ranges would overlap it with encoding. Neither was
built: together they are worth about 3% of a round of 36,000 updates. With N nodes, the leader receives
N / 3 - 1 sums, so a much larger cluster needs a tree.

In the final runs that time was 1.5 to 2.9 s. In the three with 12,000 updates, some node still received
segments 1 to 3 s after the others, so a peer probably had to fetch copies that it had missed as the
third replica. Why it missed them is not known. Its reads and its fsyncs share one pool of 8 threads.

## The design in 0.3.0

A gateway writes each batch of payloads as a **segment** to R consecutive nodes of a ring. R is 3 or
5, like the number of voters. The leader adds the segments that it holds while they arrive.

With more than R nodes, every R-th node after the leader does the same for the other segments, from
its own disk. After the seal, each sends one **partial sum**, which names the segments in it and has
about 3 bytes per parameter. Nine nodes with three voters thus send the leader two partial sums,
whatever the number of updates. The leader fetches a smaller share of segments as it is.

A partial sum is only a cache. The leader uses it if it names exactly the requested segments, and adds
all others itself. A node that is down, or silent for 5 s, therefore costs only time.
