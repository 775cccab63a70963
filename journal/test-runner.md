# One queue for all tests

**Problem.** CI took 19 minutes on 32 cores. Maven started a module's tests after those of its dependencies and ran its classes in series,
and even one named test recompiled everything with Error Prone.

| Option | Verdict |
| --- | --- |
| Surefire's `forkCount` | By reasoning: keeps the order of modules, and cannot weight or split a class |
| JUnit's parallel execution | By reasoning: tests share static heap accounting, and a crash ends all of them |
| A queue of JVMs over JUnit's launcher | Chosen. It discovers each module's methods, so it can also fail any that reports no result |

`ShardPlanner` splits long classes by method and groups short ones, from recorded durations. Those also define most slow tests: 487 methods took 2 s or more, too many to annotate.
A process test reserves 2 cores and 6 GiB, and any other JVM 1 core and 3 GiB. These weights are estimates.

All figures come from a 32-core machine that other builds loaded, at load averages of 60 to 120.

| Step | Seconds |
| --- | --- |
| Compiling with the checks, before any test | 211 and 250 |
| Compiling and packaging without them, at a load average below 5 | 38 |
| 6,331 tests with a limit of 26 cores, without recorded durations | 503 |
| The longest class, `ScaleTest`; the longest method, which bounds a run with durations | 359; 149 |
| CPU time of that whole run | 8,200 |
| Later whole runs of about 6,950 tests, with durations and concurrent checks, at load averages up to 170 | 605 and 698 |
| Their CPU times, a 32nd of which bounds an idle run | 10,900 and 13,200 |

**Wrong guess.** The plan was to compile once, with the checks. That compilation follows the chain of modules and took a third of the run.
So the tests use a plain compilation, and the checks run beside them in `target/check`.

**What failed.** In the first run 2,602 tests failed, mostly with `NoClassDefFoundError`. `bin/lineal` ran `mvn package` while they ran, and Maven recompiles a module
whose class path changes from directories to jars. The launcher now compiles and packages in two steps.

**Trap.** Two classes check in `@AfterAll` what all their tests covered. Splitting would change those checks, so they have `@SingleJvm`.

**Not done.** Tests that await a timer still sleep. In a queue they hold a slot but delay no other test, and none is among the longest.
