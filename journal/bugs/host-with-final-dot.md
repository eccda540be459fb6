# A host with a final dot was accepted, and never reached

**Found by** a model that tested assumptions about libraries. The cluster never formed, and no log said why.

**Cause.** aiohttp removes the dot before it compares the name with the certificate, which has it. gRPC's handshakes
with etcd fail too. The peer client discarded the error.

**Fix.** `init` with several nodes and `add-node` refuse such a host. A node logs `peer_certificate_refused` once for
each peer and error.

**Cost.** None: no cluster of several nodes could run with such a host.

**Test.** A case of `test_invalid_options_are_named_and_write_nothing`.
