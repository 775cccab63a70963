# A low estimate left a large stage with one task

A model tester found it with a median per group.

- **Symptom.** `median(id) GROUP BY id % 1000` over 100 million rows sent 590 MiB to one task, and never ended on disks of 500 MiB.
- **Cause.** Partial states were estimated at a fixed width. More generally, one guess decided a task count: 4 elements per array, a foreign key in each join, a filter's selectivity.
- **Fix.** States that keep their values count with their input. A second estimator computes a [worst case](../../../docs/internals/execution.md#task-counts), which sets a least partition count.
  The scheduler merges the spare tasks by their measured input.
- **Test.** `TaskCountTest`, `BatchSizerTest.spareTasksShareABatchUnlessTheirInputIsLarge`.

Four workers of one core and 512 MiB, with disks of 500 MiB; one run each:

| Query | Tasks of the large stage | Seconds |
| --- | --- | --- |
| That median | 382 | 9.6 |
| `lag` after an `explode` of 1,000 rows to 50 million | 16 | 7.1 |
| `count(DISTINCT)` after a join of 20,000 rows to 50 million | 12 | 2.6 |

## Options

| Option | Result |
| --- | --- |
| Change the partition count while the job runs | Not tried. It needs a logged change of the plan on all workers, and cannot undo a sort that was planned for one task |
| Each join multiplies the worst case of the last, as the strict `SizeBounds` of broadcasts does | The attribution job on 1,000 clicks got up to 64 tasks. A join now multiplies only the tables of its keys |
| Count a partial top-N once per slot | Changed the attribution job's top-N from 6 to 11 tasks on 4 slots, and from 16 to 42 on 16. Dropped; its existing floor grows with the input |
| Spare tasks as ordinary tasks of a sort | A sorted write of 100,000 rows had 4 batches, and so more files. Such a sort now expects one task, and writes merge up to 32 MiB |

## Cost

- The attribution job's plan is unchanged for 26 million realistic and 10 million simple clicks on 4 and 16 slots. For 1 million clicks on 16 slots, the scan of `orders` has 16 tasks in place of 7.
- A sort or window with a small estimate and a large worst case has the stages of a sample. Sorting 10 filtered rows of 10 million took 153 ms in place of 93 (medians of 21 runs on a loaded machine).
- Planning estimates each node twice.

## Remaining

- A stage that multiplies a small input gets at most 16 tasks for that, and none if it writes a table or result.
- Two joins of tables of about 1,000 rows that both multiply can exceed the worst case.
