# User functions see the engine's class path

Script: `query-1-service-loader-finds-no-provider` and `query-2-engine-library-replaces-jar-dependency`, found by a model that tested SQL and user functions.

**Symptom.** `ServiceLoader` finds no provider of the job's jars, and the engine's Guava replaces the jar's. Both change results.

**Cause.** `UserMethod` set no context class loader, and `VerifyingClassLoader` asked its parent first.

**Fix.** The jars' loader is the context loader of each call. Its parent is the platform loader, and only `io.lineal` classes come from the engine.
Asking the jars first and the engine second was rejected: a jar with one of Jackson's three artifacts would get the engine's other two, which ignore its annotations.
A `List` argument is now mutable too; sorting one in place failed the job.

**Cost.** A function that used a library of the engine without passing it now fails, and the message names `--jar`.

**Tests.** `UserFunctionTest.findsTheServiceProvidersOfTheJars`, `hidesTheLibrariesOfTheEngine` and `passesListsThatAMethodMayChange` failed before the fix.
