# A brief lack of file descriptors breaks a worker until its restart

Found by a model tester (`history-46`). A worker that first used a time zone without a free descriptor failed every later query with a time zone.

**Cause.** The JDK reads its zone rules in a static initializer, which the JVM never repeats.

**Fix.** `FileInitializers` runs the known initializers that open a file when the worker starts, in the background: both time zone tables, currencies, zlib, the security configuration and the jars of the class path.

Rejected: exiting after any failed initializer. One that always fails, such as that of a missing native library, would let a query kill every worker. So an initializer that the list lacks can still break a worker.

Test: `FileInitializersTest`.
