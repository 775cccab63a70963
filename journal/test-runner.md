# One queue for all tests

**Problem.** CI took 19 minutes on 32 cores. Maven started a module's tests after those of its dependencies and ran its classes in series,
and even one named test recompiled everything with Error Prone.

| Option | Verdict |
| --- | --- |
| Surefire's `forkCount` | By reasoning: keeps the order of modules, and cannot weight or split a class |
| JUnit's parallel execution | By reasoning: tests share static heap accounting, and a crash ends all of them |
| A queue of JVMs over JUnit's launcher | Chosen. It discovers each module's methods, so it can also fail any that reports no result |

`ShardPlanner` splits long classes by method and groups short ones, from recorded durations. Those also define most slow tests: 487 methods took 2 s or more, too many to annotate.
A process test reserves 1.5 cores and 6 GiB, and any other JVM 1 core and 3 GiB. These weights are estimates.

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

## A slower machine

**Problem.** A run that passed here in 675 s took 905 s on another machine, where four tests exceeded their timeout of 120 s.
`ScaleTest`, which uses no disk, was 1.4 times slower there too. All figures below come from a loaded machine.

| Cause | Evidence | Change |
| --- | --- | --- |
| HotSpot compiles no method above 8,000 bytes, so the SQL lexer was interpreted | 20 scripts of 4 MB took 57 s, mostly in `jjMoveNfa` | `-XX:-DontCompileHugeMethods` in `bin/lineal` and the tests, and two cheaper patterns: 27 s |
| One timeout covered about 50 crash points | 25 s alone, and 79 to 111 s in whole runs | One test per point, with 60 s each. The first takes up to 10 s, and the others about 1 s |
| Syncs | A fifth of the time of three tests of the coordinator | In-process tests use tmpfs. Process tests keep the disk |
| The JIT compiler | 15 to 22% less CPU time in four tests with the launcher's inlining limits | Those limits, and two compiler threads |
| The JIT compiler in Spark | 73 and 194 CPU s in two tests, and 46 and 155 with C1 only | C1 only |
| Linux divides processors among sessions, and the checks and the start-up cache shared one | Process tests started after 296 s, and the checks ended after 600 s | A session each. C2 for the checks: 255 s instead of 325 on four cores |
| Classes without a recorded duration | One ran alone for the last 92 s | New durations |

**Wrong guess.** The disk. On tmpfs the test of large scripts still took about a minute.

**Rejected.** C1 only in the test JVMs saves a third of the CPU time of short tests, but `ScaleTest` needs 60% more.
The profiles of the simulator and of the SQL tests are flat.

**Trap.** Process ids end at 32,768 here, and threads use them too. A test that signals the id of an exited process can kill another test's process.
