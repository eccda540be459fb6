# NUL bytes were reported as a wrong encoding

**Found by.** A model that tried files as other programs write them.

**Symptom.** A UTF-8 file with zeroed bytes from a power loss got the advice to save it in UTF-8.

**Cause.** One message served both causes.

**Fix.** NUL bytes have their own message, which also covers UTF-16 without a byte-order mark.

**Cost.** None.

**Test.** `test_nul_bytes_are_named`.
