# `show` refused rows whose values it would have truncated

Found by a model tester, in the [limit on collected rows](request-expands-beyond-the-heap.md), before its release.

- **Symptom.** On a coordinator with 768 MiB, `df.show()` of 20 strings of 1 MB, or of long arrays, failed with `SQL_UNSUPPORTED`. Release 0.4.0 printed 576 characters.
- **Cause.** The limit counted each value before its truncation.
- **Fix.** `TableRenderer` shortens each row as it is read, also within arrays, maps and structs.
- **Rejected.** Formatting each row as it is read: the text of one large binary value takes three times its size.
- **Test.** `test_memory.py` of `SparkConnectTest.largeRequestsDoNotEndTheCoordinator`. No cost was measured.
