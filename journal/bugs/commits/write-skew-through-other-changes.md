# Write skew through a new branch, a rename, a metadata table or an expiry

Found by a model tester. Two overlapping jobs each added a key only if the other's table lacked it, and both committed.

| The check missed | Cause | Fix |
| --- | --- | --- |
| A `spark.wap.branch` that did not exist yet | The scan named `main` | A scan names all branches that decide its snapshot |
| A swap of names | A rename follows the commits, and had no target | If the script reads another table, the renamed one gets a commit that stands for the rename |
| A read of `t.partitions` or `t.snapshots` | The scan's location is not the table's | The scan names its table and sequence number |
| A writer whose snapshot had expired, or whose table was replaced | Only the remaining ancestors led to writers | Cleanup archives every announcement. That part of the archive is listed only if the ancestors do not reach the scanned snapshot |
| A dropped or renamed column; found while reading the code | Only files were compared | A change of the columns changes every scan |

The common cause was a list of the kinds of change. `TableRead.isChangedBy` now counts every commit unless it concerns only other parts of the table, and equal files excuse it only where they decide the result. A conflict still needs a cycle.

These options were rejected by reasoning, and not built:

| Option | Why not |
| --- | --- |
| Conflict whenever the scanned snapshot has expired | A job would fail beside routine maintenance, without a cycle |
| Let the expiry archive the writers | Other engines expire snapshots too, and a drop or a replacement hides them as well |
| Order a rename by its transaction's outcome | The rename is later. A read by the old name has preceded it, so the names decide |

- **Cost**, counted from the code and not timed. Cleanup sends one GET and one PUT per existing target of a job that has read another Iceberg table, and the object stays. An input that was empty, or whose scanned snapshot is no longer an ancestor, costs a listing of all those objects. A script that reads one table and renames another commits to the latter; if it has also read that, a concurrent commit to it is a conflict, as for `DROP TABLE`.
- **Limits.** The rename of a table that Lineal cannot write is no change. Where the table cannot show the order, a leader's clock is compared with a store's. [Views](write-skew-through-a-view.md) and [expired writers in longer cycles](write-skew-through-an-expired-writer.md) were handled later.
- **Tests.** `StandaloneWriteSkewTest`, `WriteSkewTest`.
