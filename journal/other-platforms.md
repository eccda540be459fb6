# Running the agent on other platforms

- PyPI has no 32-bit Linux wheels of NumPy, and Debian 12's is too old. The tests therefore unpack
  Debian 13's packages on either release. Its QEMU is static, so it runs on both.
- Under `qemu-user` the agent forecast but never trained: QEMU returns 4 bytes of `TCP_INFO`, and the
  meter rightly refuses to send. The test passes the socket to a native process, which reads the real
  counters. 32-bit x86 ran natively, without that relay.
- At nice 19 the emulator got a fifth of a core on a busy machine, so the test keeps its priority.
- musl: CPython 3.13 was built with `musl-gcc`. NumPy's wheel crashed in the loader of musl 1.2.3, and
  worked with 1.2.5.
- The packages for s390x and armel could not be downloaded, so no big-endian system has run.
