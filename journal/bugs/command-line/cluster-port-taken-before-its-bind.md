# A local cluster's port could be taken before its coordinator bound it

Found by the test suite: `CommandOutcomeTest` failed once in its set-up with "Address already in use". That run's log was not available, so the cause is from the code.

- **Cause.** `cluster start` drew ports from 10,000 to 32,000 and only checked them. The coordinator bound them seconds later, and again after each restart. Another cluster could select the same port meanwhile.
- **Fix.** The kernel selects the ports, and the supervisor keeps a bound socket on each that does not listen. The coordinator can bind beside it, and no other process is given that port.
- **Rejected.** Starting again with other ports, which does not cover a restart, since the workers know the addresses.
- **Test.** `PortReservationsTest`. The cost is three file descriptors per coordinator.
