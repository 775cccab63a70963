# User functions see the engine's class path

Script: `query-1-service-loader-finds-no-provider` and `query-2-engine-library-replaces-jar-dependency`, found by a model that tested SQL and user functions.

**Symptom.** `ServiceLoader` finds no provider of the job's jars, and the engine's Guava replaces the jar's. Both change results.

**Cause.** `UserMethod` sets no context class loader, and `VerifyingClassLoader` asks its parent first.

**Fix.** Open; none has been tried.

**Test.** Both scripts are expected failures in `bin/known-bugs`.
