# The last recorded histories before release 0.4.1

A model tester ran clusters on four shared cores while nodes were killed, paused and cut off.

| Run | Store and commit | Jobs | Faults |
| --- | --- | --- | --- |
| `fault-test --transfers --maintenance`, seeds 641001 to 641003 | Directory, MinIO: 5322c41d. REST: b27891cb | 168 | 457 |
| Mixed clients | REST: 5322c41d. MinIO, directory: 4b38c5ec | 1,314 | 70 |
| 774 rounds of overlapping DDL, writes and exports | All three: 5322c41d. REST: 4b38c5ec | 2,322 requests | 38 |
| Attribution against DuckDB | REST: 4b38c5ec | 11 | 18 |

No check found a lost or wrong row. Five rounds failed on the checker's own negative remainders, and pass since its correction. 28 rounds with partial or unknown outcomes were only inspected. The checkers rejected every damaged record.

## Finds

1. Backfills that set one view with a `SMALLINT` column, or without an input, failed after their commits. e0198bc7 fixes it.
2. An export to a parent removes the `.lineal-volume` of a running export to its partition, which reports an unmount and `OUTCOME_UNKNOWN`. Open in 4b38c5ec.

Twice a REST swap stopped halfway beside another job's `DROP TABLE` and `CREATE TABLE`, as its error listed. Once a write beside a swap and a paused worker ended with `OUTCOME_UNKNOWN`; that was not repeated.

At machine loads of 100 to 220, attribution jobs took minutes, and recovered when the load fell. Three jobs on MinIO reached their rollback limit.

## Not tried

Time bounds, full disks, clock offsets, restores, two clusters, other engines' writes, and `fault-test` on 4b38c5ec.
