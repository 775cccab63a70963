# Recheck of the restore counter

A model that wrote none of that code tested it on separate processes.

| Run | Result |
| --- | --- |
| 759 keyed inserts by 12 clients of two clusters, into a directory, MinIO and a REST catalog, while one cluster's leader was killed or paused 6 times. Every third key was repeated | Each applied once. No mismatch |
| 3 backups under keyed load of a directory, and 3 of a REST catalog, each restored completely. One client's keys were then repeated, 489 in all | Each applied once. No mismatch |
| `lineal restore` of only a REST catalog, with and without its default namespace, and the latter on 0.4.1 | Without it, three keys reported lost changes |
| A copy of an older state, beside a warehouse that is unreadable at the leader's start | A cancelled job committed |
| Concurrent keys in an imitation of a catalog that replaces all properties | A false mismatch |
| A cancellation and two failovers around a suspension and its acceptance; an upgrade from 0.4.1 with a pending key, then a moved state and a standalone run; objects that vanish from MinIO beside a running leader | As documented |

The same model [fixed the three finds](../bugs/backups/restore-counter-gaps.md). The first run then passed again, with 775 inserts and 5 faults.

The changed tests of restores are as strict as before, given the operator's decision. They had no job without a counter after `lineal restore`, which now has two tests.
A job that loses steps of its catalog update to a restore now fails with `COMMIT_CONFLICT`, where 0.4.1 repeated them.

Not tested: `lineal restore` of a part on S3, read-only or dropped default namespaces, and a standby's takeover from a leader that cannot read a counter.
