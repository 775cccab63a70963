# A moment without file descriptors disabled every REST catalog until a restart

Script: `load-6-descriptor-shortage-disables-rest-client`. Found by a model that tested under load.

**Symptom.** Every later job on a REST catalog failed with `INTERNAL`, `NoClassDefFoundError`.

**Cause.** `RestClient` built its HTTP client, which opens a selector, in a static initializer. The JVM never repeats a failed one.

**Fix.** The first request builds it. A failure is `STORE_UNAVAILABLE`, and the next request tries again. It costs nothing.

**Test.** `RestClientTest.failedCreationOfTheClientIsRepeated`.
