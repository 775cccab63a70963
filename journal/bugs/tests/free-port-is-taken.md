# A test's free port could be taken

**Found by** a model that read the tests; it did not fail. `AutoscalingTest` and `ClosedDefaultsTest` bound and released eight ports, which coordinators bound seconds later. Concurrent tests could get them meanwhile.

They now hold the ports with `PortReservations`, as `cluster start` does. Nothing else in them has changed.
