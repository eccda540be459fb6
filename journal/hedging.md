# Hedged requests

A paused or silently lost node cost each of its devices the timeout of 1.2 s, before a request that takes 0.4 s. A shorter timeout would
abandon slow links, so the agent now races a second connection instead.

| What is hedged | Result |
|---|---|
| Every silent request | Not built. A repeated check-in uses up a free repeat and can double a download, and a slow commit would double the cluster's load |
| The handshake after 0.3 s, and a small upload's verdict after twice the check-in's time | Built first. Batches make a check-in take 0.35 s, so a hedged upload needed about 1.05 s |
| **The handshake, and the interim response that asks for the payload** | Neither waits for a commit. At real size beside a paused node, the median hedged check-in took 0.65 to 0.76 s, against 0.38 to 0.48 s on the other nodes |

The last design defers every payload whose request can be hedged, which costs a round trip and an estimated 250 bytes. A request that was already in
progress at the fault still waits for its timeout. [standby.md](standby.md#results) has the runs, including those in which an overload made nearly all devices hedge.

## One thread and one meter

The agent's sockets block, and it has no memory for a second thread. So the first socket's wait calls the hedge, whose own waits poll the first socket
every 0.1 s, and end when that answers. Nothing reads the first socket meanwhile, which bounds what it can receive by its buffer.

The meter has one reservation, which a commit replaces. Charging the first connection's worst case in advance would cost about 100 kB for each hedge.
Instead that amount is a separate reservation, saved before the second connection opens. The loser is charged like a timeout: up to 16 kB, nearly all
for retransmissions that seldom come. That is why hedges need a budget of 1 MB, and get 2% of it. Simulated devices do not hedge, because their bytes must not depend on the host's speed.

## Rules and constants in 0.4.0

An agent with at least 1 MB a day, several addresses and no proxy opens a second connection to another gateway if a handshake, or the request for
its payload, has been silent for 0.3 s and twice its last handshake. It keeps the connection that answers first, and sends the payload once.
Its meter first reserves all that the other connection can still cost. A hedge is charged up to 16 kB, and hedges get 2% of the budget.
None starts after a failed attempt, or with under about 0.5 MB left.
