# Limits on slow and idle connections

## Problem

One enrolled device held 1,300 uploads open, with a byte every 40 s, and all other check-ins got 503:
an upload took one of 1,024 request slots before its payload arrived, and the only timeout was on
progress. Idle anonymous connections on the operator port were never closed. At the limit on open files
the controller, which is also the leader, published nothing.

## Options

| Option | Verdict |
|---|---|
| A limit per source address | Rejected. A site, or the whole fleet behind a load balancer, has one address |
| Timeouts alone | Not enough: a client that reconnects holds any number of connections |
| Refuse new connections at a limit | Keeps the process alive, but locks operators and probes out |
| Close the least recently used connection, separately for anonymous and authenticated ones | Chosen for the operator, cold-start and blob ports. The device port already worked so |
| Refuse a device's further requests | Rejected. The newest request is the live one: the others are of connections that the device has lost |
| Close a device's oldest request above 4 | Chosen |

A limit per device still lets 128 faulty devices fill the slots for check-ins. So a request now takes
a slot only when it has arrived, the limit on buffered payloads refuses only uploads, and a request must
arrive at 250 bytes a second after its first 60 s. A connection that has sent nothing no longer counts as
a running handshake, where 320 of them held up the queue for a second.

## Results

With 4,200 idle connections and a limit of 4,096 open files, a node published 16 versions in 30 s of
2 s rounds. Of the 1,300 uploads, 8 stayed open (4 in each gateway), and no check-in got 503.

## A wrong guess

The API's check of settings first also refused a change of `server_optimizer`. That broke
`sparsefed bench round`, which builds its first version with SGD. The change is safe, because each
version records its recipe. Only the preset and the downlink depend on the manifest's lattice.

## Not covered

etcd's two ports have etcd's own limits. Slow uploads that fill the buffer are [evicted](bugs/slow-uploads-block-others.md).

## Rules and constants in 0.4.0

The operator port:

The port closes a connection after a handshake of 30 s or 75 idle seconds. It keeps the 2,048 most recently used
connections with a valid token, and as many without one, each within 25% of the limit on open files.

The device port:

| Limit of one gateway process | Value | Past it |
|---|---|---|
| Request line and headers | 8,192 bytes | 400 |
| Time without progress | 60 to 120 s, less with small budgets, and 900 s between requests | The connection is closed |
| Time for a request to arrive | 60 s, plus 1 s for every 250 bytes | 400 |
| Requests of one device | 4 | The oldest one's connection is closed |
| Handshakes, and requests that wait for the stores | 960 | New connections wait |
| Requests that await their reply | 2,048, or 1,024 for a check-in without a pending update | 503 |
| Payloads of uploads in progress | 128 MiB | 503 |
| Open connections | 16,384, or 75% of the limit on open files | A waiting or idle one is closed |
