# Three testers of release 0.4.0

Three model testers ran for up to an hour each on the unchanged release, beside the first fixes. They made 30 finds, whose notes are in [bugs](../bugs).

## Recorded histories

Nine finds, three of them from 394 overlapping pairs of DDL statements. The histories had no wrong row, but the new checkers were not tested against a planted fault.

| Workload | Operations | Faults |
| --- | --- | --- |
| Generated jobs of several stages, checked by DuckDB | 241 | About 520, with 30 rollbacks |
| Beside Spark, with deletion vectors and equality deletes. Another 1,969 requests of Spark failed, and count as unknown | 1,691 | 36, with 4 restarts of the catalog |
| Full disks, inodes and descriptors | 2,321 | 80 |
| Sequences of DataFrame actions | 40 | 19, and 139 lost replies |

Leads:

- Three runs left files in dropped tables. The one that was traced is a stalled worker's late write.
- A `DROP NAMESPACE CASCADE` that conflicts has already dropped the tables.
- In a warehouse directory, a concurrent `ALTER NAMESPACE` creates a dropped namespace again.
- Not run: random stages on MinIO, and `transaction force` under load.

## DataFrames, JDBC and files

Twelve finds in about 1,000 comparisons with Spark 4.1.2 and 22 JDBC scripts. Leads, each seen once:

- The writer's option `partitionOverwriteMode=static` deletes Iceberg partitions that Spark keeps.
- A cached query of `t.snapshots` is stale after the session's own write, and `SET TBLPROPERTIES` draws cached random values again.
- The reader's `timeZone` is ignored for partition values.
- `dropDuplicates` after an ordered window, or after `new.union(old)`, keeps other rows than Spark.
- Not run: faults, Avro, S3 and REST catalogs.

## Backups, upgrades and tokens

Nine finds.

Without a find:

- TLS: `cluster start` with two coordinators, a failover, all ports, PySpark, an untrusted certificate, a wrong host name, workers with another or no key store.
- Sharded bucket on three MinIO servers: backup from and to it, restore to emptied servers. A wrong server list and one emptied server are refused.
- A backup ended by SIGTERM, SIGINT, SIGKILL or an S3 outage is refused by `restore`.
- Upgrade from 0.3.0, killed under 8 keyed clients (6 rounds), and a cluster of both releases with pauses (3 rounds): no lost or repeated row.
- 22 kinds of pending job that end during a backup; 17 kinds with later changes and `--only state`, on a directory and a REST catalog. A Spark Connect cache survives a restore.
- 30 spellings of a location outside a token's `paths`: all refused.

Leads:

- A client with `--tls-key-store` and an `http://` URL of a plain coordinator works without TLS. An expired certificate is accepted, because it is the trust anchor.
- A coordinator or worker starts with a key store that has no private key. The worker's segments are then unreadable, and are recomputed.
- A `write` token's export to one of its `paths` writes `_lineal-export-NAME` and `.lineal-volume` in the parent (confirmed).
- With one worker, a task that gets `INPUT_CHANGED` leaves the job in `NO_USABLE_WORKER` for over 120 s (2 of 2, restored job whose input has expired).
- After `--only state`, a finished job whose table was dropped since ends with `OUTCOME_UNKNOWN` or `TRANSACTION_BLOCKED`. No row changes.
- A restored job whose export ended during the backup fails with `COMMIT_CONFLICT`, although its files are in the directory (as operator-23).
- A relocated table with a `data_directory` reads the original files, also after `--relocate include-1=DIR`.
- An interrupted backup leaves up to 16 `lineal-*.tmp` copies in the temporary directory.
- An `--output` that is inside the warehouse through a symbolic link is accepted.
- Not tried: vended credentials, files over 2 GiB, servers whose clocks differ, a backup by a user without access to some directories.

## The main job through kills

After the fixes, the job on 4 million realistic clicks ran three times on three workers, each time with a worker and the leader killed in its last five stages. DuckDB verified each output. The run with `checkpoint=auto` had no rollback, and the two with `never` had one each.
