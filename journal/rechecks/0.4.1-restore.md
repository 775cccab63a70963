# Recheck of backups, restores, keys, mounts and redaction

A model that wrote none of these changes ran the programs as separate processes, on four cores of an overloaded machine. Times therefore say little.

## Finds

| Bug | State |
| --- | --- |
| [Restoring the state before the tables failed every pending job](../bugs/backups/state-before-tables-fails-pending-jobs.md), against O113 | Fixed |
| [A busy job log made a backup of several servers repeat its cut](../bugs/backups/job-log-repeated-the-cut.md) | Fixed |

## Runs

| Run | Count | Result |
| --- | --- | --- |
| Random keyed inserts, scripts and DDL, with restores of the state, the tables or both from a random earlier backup. On a directory, MinIO and a REST catalog, once from a cluster and backups of 0.4.0 | 6 runs, 260 jobs, 30 restores, 611 repeated keys | No success without its change, no duplicate, and the expected contents after each restore |
| Six pending jobs, and seven orders of restores. On a directory, a sharded bucket and a REST catalog, and from a cluster and a backup of 0.4.0 | 4 runs before the fix. After it, one on the REST catalog and one from 0.4.0 | The first find. After the fix all 84 jobs succeeded under their ids |
| Backups beside scripts that write two tables, each restored, with the nearest keys repeated | 2 of a sharded bucket, 3 with sharded data beside one server, and 3 of a directory beside drops and expiry too | Both tables had each row once |
| Two clusters that share keys | 6 submits | As in 0.4.0 |
| State inside the warehouse and the reverse, relocated copies, links, nested includes, parts in three orders | 20 restores | Right, and no marker remained |
| A warehouse's disk is replaced, or removed | 2 layouts | The new disk works. Without one, the error names the record whose deletion allows the restore |
| `transpose` and checkpoints through Spark Connect | 27 programs | The results of 0.4.0 |
| `SET` in a redacted script | 13 scripts | 11 were refused, and the others showed no value |

The first checker of keys reported 19 refusals. Seven said that a view or a namespace exists, or a table does not, after its key was lost with the state.
The other 12 followed a restore of tables from another history than the state's, where the change can be a rerun's commit. The last three runs compared job ids, and reported none.

Two backups of sharded buckets beside a drop or an expiry every few seconds had not ended after 110 and 150 s, and were stopped. An attempt took 3 to 20 s in similar runs, so most would contain one. O110 excludes that load.
One coordinator of 0.4.0 was not ready within 150 s of a restart. Its log was not kept, and the next runs had no such failure.

## The cancelled job without a marker

The warehouse's files and sizes were compared while an overwrite was pending, and 3 and 15 s after its cancellation.

| The job | Differences |
| --- | --- |
| Waits for workers, in 0.4.0 or in this release | 0 |
| Has written files | 3: its cleanup has deleted them |

So the [argument](../bugs/backups/restored-job-without-a-marker-fails.md) holds for the test's job, and for a cluster of 0.4.0 no restore can both keep it cancelled and continue one that waits.
It is no impossibility for a cluster of this release: a marker that the leader writes at each submit would give both, and was declined for its cost.
The restore also does not use the deleted files of a job that had begun to write.

## Not tried

TLS, an interrupted restore on S3, Amazon S3's whole seconds, network file systems, a damaged backup, exports outside the backup, and a cluster of 0.3.0.
