# The fault harness's maintenance ran without its table

**Found by** a model tester, from unexplained counts in a run of `bin/fault-test --store minio --maintenance`. The fault was the harness's.

| Outcome | Explanation |
| --- | --- |
| Many `TABLE_NOT_FOUND` | The first successful `APPEND` job creates the table. With the default workloads those are the jobs 12 and 39, and the default seed cancels the first. In a repetition the table was missing for 280 s, in which every script is refused |
| One `OUTCOME_UNKNOWN` | Probably such a refusal after a submit that lost its reply, as at a leader's kill: the first request could still create a job. A gateway that dropped one reply gave exactly this. The original run had printed no message |

**Cause.** Only the round after the faults had to succeed, so a run could pass although no script had met the table under faults. `TABLE_NOT_FOUND` was never a violation before that round.

**Fix.** Only exports run until the table exists, and `TABLE_NOT_FOUND` is a violation afterwards. Jobs and faults continue until each script has run, and a load that ends earlier is a violation.
Each error other than a conflict is printed with its message.

**Cost.** A short run is longer: one with `--jobs 8` ran 20.

**Test.** `FaultHarnessTest.keepsPromisesBesideMaintenance`.
