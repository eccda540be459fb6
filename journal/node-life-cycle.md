# A node's life cycle

Nine shared flags and strings described a node's phase, each written by another process, and six loops
polled them. Some combinations had no exit: a model replacement cleared `is_serving` but not
`slow_reason`, so the gateway waited for the health monitor, which waited for the gateway.

Now there is one phase and one table of events. A reload returns to the first phase from any other. Its
cost is that blobs are verified before the device port opens again.

| Need | Rejected | Chosen |
|---|---|---|
| Atomic transitions | `multiprocessing.Lock`, which stays locked if its holder is killed | A POSIX lock |
| Waking other processes | `multiprocessing.Condition`, whose notifier waits for a killed waiter; a pipe for each waiter, which needs a registry across restarts | One eventfd that nobody reads, and an edge-triggered epoll for each waiter |

etcd's state is no phase, because a node keeps serving through the other members while its own rejoins.
The supervisor still polls every 0.1 s, for signals and exited children as well.
