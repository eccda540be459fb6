# Formats that can gain fields

## The problem

Messages were bare sequences of fields, so an added one made older nodes refuse check-ins. Older nodes
could read a metadata record with an added field, but dropped it at their next write. An agent took a
newer state file for a corrupt one and deleted its residual.

## Messages

Tags as in Protocol Buffers would cost a byte for each of the 60 or more values of a contact. Omitting
only trailing defaults makes one used field pay for every unused one before it. The choice is a bit
mask of the fields that differ from their defaults, and a length before each nested record.

| Bytes of the four bodies of a contact | Protocol 1 | Protocol 2 |
|---|---|---|
| One shell | 41 + 79 + 45 + 45 = 210 | 44 + 78 + 50 + 40 = 212 |
| Three shells | 45 + 107 + 46 + 45 = 243 | 48 + 108 + 51 + 40 = 247 |

Protocol 2 includes 16 new bytes: two fingerprints and two enrollment IDs. An upload on the check-in's
connection could omit its fingerprint and save 5 bytes, but an epoch can change under a connection.

## Metadata

A struct with unknown fields is decoded as a generated subclass that declares them, so `replace` keeps
them and no writer has to know. `forbid_unknown_fields` would detect them for free, but the same structs
are the operator API's JSON, where it would break older clients. So the decoder encodes the record again
and compares the sizes. That is exact while at most two releases run together. A device record takes
6.5 µs instead of 2.2 µs (one run on a busy machine; the record also grew by 7%).

## State files

The first attempt took any higher version byte for a newer format. The corruption test rejected it: one
flipped bit then stopped a device for good. The version now seeds the first frame's checksum, so a
newer file proves that it is one, and a known file with a damaged version byte is still read.

## 32-bit systems

The device's tests were run in a Debian 13 i386 tree from `debootstrap` (NumPy 2.2.4, with `bincount`
wrapped to refuse int64 as earlier releases do). Reading the code had found only `bincount`. The run also
found Rice codes decoded in 32 bits, and `datetime.fromtimestamp` failing after 2038. `repeat` and
`reduceat` refuse int64 there too; `take` did until NumPy 2.1, which is now the lower bound.
