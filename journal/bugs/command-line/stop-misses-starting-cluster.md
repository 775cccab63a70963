# `cluster stop` exited with 0 while a starting cluster went on to run

No script. Found by a model that tested the product.

- **Cause:** `stop` finds processes in `cluster.json`, which the supervisor writes only after it has started them.
- **Fix:** `start` and the supervisor hold a shared lock on `start.lock` until that file exists, and `stop` waits for the lock.
- **Open:** a `stop` that runs before the JVM of `start` has opened the directory precedes that start.
- **Test:** `LocalClusterTest.stopEndsAClusterThatIsStillStarting`.
