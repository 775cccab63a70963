# Recheck of the planner, row counts, the shell and parameters

By a model tester who wrote none of the changes. The references were Spark 4.1.2 and release 0.4.0.

## What ran

| Area | Runs | Result |
| --- | --- | --- |
| Order | 140 DataFrame and SQL programs on all three systems. Spark could not analyze the 6 with long chains | Finds 1 to 3 |
| Row counts | 51 jobs of 17 shapes, with skew splits, limits, empty join inputs and partial aggregations, on 3 workers of 600 MB. 34 lost a worker, and 7 of those also the leader | No `ROW_COUNT_MISMATCH`, and the results of the runs without faults |
| Plan variants | 490 generated jobs on new seeds, 201 of them with exception rows | No difference |
| Pruning | 1,527 filters on dates and times against `count_if`, in three zones | No difference |
| Parameters, shell | About 90 values and 16 scripts, beside 0.4.0. Spark's meaning was derived from its grammar | Finds 4 and 5 |

`ImportedFiles` and `DefaultValues` were read, and the generated jobs exercise the latter. No imported table was tested.

## Finds

| | Class | Behavior | State |
| --- | --- | --- | --- |
| 1 | WRONG, new | A union with a sorted input [permuted its other inputs](../bugs/sql/union-permutes-unsorted-input.md), and sorted each in one task | Fixed |
| 2 | WRONG | An unordered window [lost the file's order](../bugs/sql/file-order-lost.md) after `LIMIT`, and with `(SELECT NULL)` or a constant column | Fixed |
| 3 | WRONG | The same through a cache, a subquery's filter or a Python map | Known issue |
| 4 | WRONG | A [join type in a parameter](../bugs/sql/parameter-is-a-join-type.md) became an alias | Refused |
| 5 | PROMISE, new | `INTERVAL ${period}` with `7 days` was refused | Fixed |

## Changed tests

| Test | Verdict |
| --- | --- |
| The parameter line of `queries.txt` | Slightly weaker. `ScriptTextTest` covers the quoted value that is now refused, but nothing checked the unquoted one or a quoted parameter in a filter. Two lines restore both |
| `Protection.ROLLBACK` in `Commits.verifyConsistency` | As strict. `WorkerLossTest` is unchanged, and still needs a wrong output for the checker to reject. No setting disables a protection, so users always have the check |

## Leads

- `r'${name}'` stays literal, as documented, although Spark substitutes it.
- The shell cannot replace a broken temporary view if the new query has the view's name as a word. `DROP VIEW` first works.
- A union's input whose read columns are equal in all rows, and which has no source order, is still sorted in one task.
