# A node with an edited `peer_port` was ready, but unreachable

**Found by** a model that tested the core. After the same edit on a second voter, all three answered 503.

**Cause.** A node binds the ports of its `cluster.toml`, but the others dial those of the membership. The start compared only `voter`.

**Fix.** A node exits if its `host`, `peer_port` or `voter` differs from the membership: at the start, and when it reads the
membership, which an empty disk lacks. Its other ports stay local settings, which a forwarded port needs.

**Cost.** None.

**Test.** `test_edited_peer_port_is_refused`.
