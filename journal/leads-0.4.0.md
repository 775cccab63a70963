# The leads against release 0.4.0

Model testers and a model reviewer left leads: what they saw once, or inferred from the code. This page has those that suspect a loss or a wrong answer. Leads on stray files, false failures, speed and access are omitted.
"Run" means once on separate processes of the build before 0.4.1, with Spark 4.1 where it is named. "Fixed" without "run" rests on the named test.

## Reproduced now, and fixed

| Lead | Result |
| --- | --- |
| Two removals of a dropped directory delete the files of a later creation | [Lost rows](bugs/cleanup/late-removal-destroyed-a-later-table.md) |
| A late `PURGE` applies to a later dropped table | [Lost files](bugs/cleanup/late-removal-destroyed-a-later-table.md) |
| A view's empty `default-namespace` becomes the job's | [Wrong rows](bugs/sql/view-without-a-namespace.md) |

## Reproduced, and open

| Lead | Result |
| --- | --- |
| A gateway repeats a change of a namespace | A known issue, with an expected failure in `DelayedCatalogRequestTest` |
| A new leader or restored state repeats a change of a view or name | Fixed where a table commit or a directory's view is evidence. The rest are known issues (`RestoredCatalogUpdateTest`) |
| `RENAME COLUMN` makes a table with imported files unreadable | Run: a documented refusal. Spark still reads all rows |
| `binpack` writes an unsorted file | Run: as documented. The file claims no sort order, so no reader relies on one |
| A script's writes keep the earlier `write.data.path` | Run: the rows are right, and the table verifies |
| An Avro union of `date` and `long` | Run: `CORRUPT_INPUT`, and no wrong value |
| JSON keys match in any letter case | Run: Spark gives NULL. The manual [promises the match](spark-conventions.md) |

## Fixed earlier

| Lead | Test |
| --- | --- |
| A stale thread or paused leader deletes a recreated table's version | `DroppedDirectoryTest`, `StaleRequestSweepTest` |
| `table expire` ignores a prepared transaction | `CatalogReplyTest.expiryWaitsForAPreparedTransaction` |
| A gateway's 400 or 404 is an empty list of tables | Run: `SHOW TABLES` and `INSERT` fail, and create nothing |
| A missing metadata file is a missing table | `CatalogReplyTest.missingMetadataFileIsNoMissingTable` |
| `clean_expired_metadata` removes a delete key's schema | `ColumnIdentityTest.expiryKeepsTheLastSchemaOfADroppedPartitionSourceOrDeleteKey` |
| A view matches a struct's fields by position | Run: refused. `CatalogViewTest.viewIsRefusedIfAColumnWouldHaveOtherValues` |
| A branch reads a dropped column of imported files | Run: NULL, as in Spark. `ColumnIdentityTest` |
| A drop and creation discard `gc.enabled=false` | `StatementOrderTest.expiryAfterARecreationKeepsFilesThatOtherTablesMayShare` |
| A view's rename loses its definition, or an alteration its dialects | `CatalogReplyTest.renamedViewStaysIfItsCreationIsRefused`, `otherDialectsOutlastARenameAndAnAlteration` |
| An export replaces imported files, or a namespace of views | `ColumnIdentityTest.exportDoesNotReplaceTheImportedFilesOfItsInput`, `ExportTest.refusesANamespaceThatHasOnlyViews` |
| A first snapshot's invented parent | `CatalogReplyTest.firstStagedOverwriteIsPublished` |
| `InvalidPart` fails an export after its deletions | `HostedStoreTest.writeWhosePartHasChangedCountsAsRevoked` |
| A future modification time, or a link to an empty mount point, in a backup | `BackupCutTest` |
| A token's export deletes the submission keys | `NamedTokenTest` |
| Avro intervals are numbers | `AvroReaderTest.intervalsOfSparkKeepTheirTypes` |
| Over 200 projections lose an order | Run with ids, `mapInPandas`, `limit` and `SORT BY` over 20,000 rows. `RowOrderTest` |
| No check of tasks against partitions; a relay hides a lost page | [Row counts](row-counts.md): `StageGraphTest`, `RowTotalsTest` |
| The shell's parameters, backslash and CR | `ShellTest` |
| `repartition(1)` or `union` loses an order | Run: as in Spark. `RowOrderTest` |
| A cache changes the draws above it | `test_a_cache_does_not_change_the_draws_above_it` |
| CSV: `nullValue`, `inferSchema`, a marker with the delimiter; partitions below a glob | Run: as in Spark |
| CSV with stray quotes; `**` at several levels; a repeated path | Run: refused |
| Two copies of a column; `array.array`; names of fields and casts; `sampleBy` | Run: as in Spark |
| `cogroup` converts its keys | `test_cogroups_convert_only_integer_keys` |
| `tail` and `pivot` beside a writer | Run: 40 of each beside 88 overwrites, all of one version |
| An interrupted write runs after a failover; a resent write with `observe` | `test_failover.py`, `test_a_resent_request_shares_the_jobs_and_the_metrics` |
| Review: a withdrawn creation is published; `abandon` overwrites an outcome | `OverlappingTransactionsTest` |
| Review: a query reads half of a transaction | `ConsistentReadTest` |
| Review: a file is replaced between two scans | `ScanPairTest` |
| Review: `observe` counts other rows; a committed write raises | `test_identity.py` |
| Review: two files share seeded draws | `SeededDrawTest` |

## Not reproduced

| Lead | What ran |
| --- | --- |
| Bucket pruning of `timestamp_ns` | Reads and writes of such a column are refused |
| A skew split under an as-of join | 3 million and 600,000 rows, half with one key, and three added tasks: the count and sum of a Python reference |
| Spark reads fewer rows of Lineal's tables | Ten filters on NaN, -0.0 and `truncate` give Spark the same counts on a table that it wrote itself. Lineal's counts are right |
| `dropDuplicates` after a sort and a join or repartition | Spark kept neither the first nor the least row. Lineal keeps the first after a repartition, and the least after a join |
| A backup has a standalone run's key without its outcome | Four backups beside keyed runs. Each key then ran or attached, and appended once |
| `--include` omits a volume's identity | The restored table was read and appended to |

## Not run

| Lead | Evidence |
| --- | --- |
| Speculation across a failover | The simulator's plans include refuted stages, and [48 refuted jobs](independent-check.md#histories) lost a worker or leader |
| A session's record that is replaced during a backup | By the code, the copy takes the later version |
| User functions in plans with exception rows | None |
