# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Its figures date
from the time of the decision; the current ones are in [Performance](../docs/performance.md).

Each note in `bugs/` records one bug, or several with one cause: who found it, how it showed, the fix and its test. [rechecks](rechecks) has what other testers found in the fixes. A script that a note names was a temporary reproduction, and is not in the repository. The areas are
[backups](bugs/backups), [cleanup](bugs/cleanup), [command line](bugs/command-line), [commits](bugs/commits), [coordinator](bugs/coordinator), [determinism](bugs/determinism), [formats](bugs/formats), [mounts](bugs/mounts), [recovery](bugs/recovery), [SQL](bugs/sql), [storage](bugs/storage), [tables](bugs/tables), [tests](bugs/tests), [upgrades](bugs/upgrades), [user functions](bugs/user-functions).

## Consistency and recovery

| Entry | Subject |
| --- | --- |
| [rollback-rule](rollback-rule.md) | What runs again when the output of a random stage is lost |
| [source-layout](source-layout.md) | Twelve directories, packages without cycles, and the registry of formats |
| [variants-against-duckdb](variants-against-duckdb.md) | 26 spellings of the main job, and what keeps six slower than DuckDB |
| [small-cluster-deferral](small-cluster-deferral.md) | `ROW_NUMBER` and the time table on 1.5 billion clicks |
| [leader-structure](leader-structure.md) | One owner for each area of the leader's state |
| [break-even-rule](break-even-rule.md) | When slow work gets an alternative |
| [failure-limits](failure-limits.md) | When a job on failing disks ends |
| [job-log](job-log.md) | A log on an object store that fences a paused leader, also after truncation |
| [failover](failover.md) | When a standby takes over |
| [commit-protocol](commit-protocol.md) | Atomic publication with unknown outcomes, and cleanup by ownership |
| [row-counts](row-counts.md) | Comparing the rows that stages wrote and received |
| [simulator](simulator.md) | Modelling data independently of the scheduler, and what the schedules found |
| [signed-zeros](signed-zeros.md) | Ties and fingerprints for values that compare equal but differ |
| [volatile-calls](volatile-calls.md) | How often volatile calls and user functions run |
| [seeded-draws](seeded-draws.md) | Random draws that a recomputation repeats |
| [failure-agreement](failure-agreement.md) | Whether the worker or the job is at fault |
| [unloadable-plans](unloadable-plans.md) | A plan that a new leader cannot load |
| [table-writes](table-writes.md) | What a write may change in a table |
| [row-level-statements](row-level-statements.md) | `DELETE`, `UPDATE` and `MERGE` |
| [delete-files](delete-files.md) | Reading Iceberg's deletes |
| [table-directories](table-directories.md) | Table directories that other engines change |
| [store-registry](store-registry.md) | One interface for stores, with declared capabilities |
| [volume-identity](volume-identity.md) | Recognizing a warehouse whose mount may be missing |
| [closed-defaults](closed-defaults.md) | Tokens by default, private files and renewable credentials |
| [consistent-reads](consistent-reads.md) | Pinning one state of several tables without a lock |
| [transactions](transactions.md) | Recording the decision, so that any process can finish a group of commits |
| [output-manifests](output-manifests.md) | Keeping output files out of the leader |
| [write-skew](write-skew.md) | One dependency graph, without clocks |
| [read-validation](read-validation.md) | Conflicts by what a job has read |
| [log-upgrade](log-upgrade.md) | Pending jobs in an earlier release's log |
| [progress-timeout](progress-timeout.md) | A timeout that each leader counts from zero |
| [ddl](ddl.md) | DDL in a job that commits at its end |
| [snapshot-operations](snapshot-operations.md) | Branches and procedures in a job that commits at its end |
| [compaction](compaction.md) | Compaction as a distributed job |
| [exports](exports.md) | Publishing a directory of plain files |
| [mass-loss](mass-loss.md) | A loss that delays only its own work |
| [partitions](partitions.md) | Continuing when many workers lose each other or the store |
| [limits-on-100-workers](limits-on-100-workers.md) | Partitions, and a mass loss with a failover in each stage |
| [large-job-losses](large-job-losses.md) | Repairs, new workers and the timed model at 400 workers |
| [burst-cost](burst-cost.md) | What a burst of losses costs |
| [idle-cluster](idle-cluster.md) | Few store requests without a slower takeover |
| [named-tokens](named-tokens.md) | Roles and redaction |
| [backup](backup.md) | A backup is the state of all directories at one instant |
| [restore-counter](restore-counter.md) | A counter shows a partial restore, and an operator decides |

## Planning and execution

| Entry | Subject |
| --- | --- |
| [planner-front-end](planner-front-end.md) | How much of Calcite to use |
| [planner-rewrites](planner-rewrites.md) | Estimates, join order and stage boundaries |
| [pilot](pilot.md) | Sampling large tables during planning, and keeping skewed keys out of shuffles |
| [plan-revisions](plan-revisions.md) | Planning a running job again from measured sizes |
| [expression-evaluation](expression-evaluation.md) | Spark's semantics at a few nanoseconds per row |
| [hash-tables](hash-tables.md) | The tables behind joins, aggregation and `DISTINCT` |
| [range-joins](range-joins.md) | Joins on inequalities, found by timing untuned queries |
| [partial-aggregation](partial-aggregation.md) | When to aggregate before a shuffle, and what to fingerprint |
| [sorting-and-windows](sorting-and-windows.md) | Prefix sorts and window frames |
| [operator-memory](operator-memory.md) | Spilling, also when one key has most of the rows |
| [late-materialization](late-materialization.md) | Keeping wide columns out of every shuffle, and the main job's roofline |
| [row-sources](row-sources.md) | Unions, computed columns, text and any deduplication below a lookup |
| [keyed-digest](keyed-digest.md) | A one-pass hash with a proven collision bound |
| [shared-plan-reduction](shared-plan-reduction.md) | Filtering a shared view by the keys of its readers |
| [copartitioning](copartitioning.md) | Partitioning an aggregation like the next join |
| [parallel-windows](parallel-windows.md) | Large window partitions on all cores |
| [grouping-sets](grouping-sets.md) | Aggregating before grouping sets |
| [star-schemas](star-schemas.md) | Runtime pruning, join filters, shared aggregations and partition counts |
| [query-limits](query-limits.md) | Limits on planning and memory |
| [regular-expressions](regular-expressions.md) | An interruptible matcher on UTF-8 |
| [interval-fields](interval-fields.md) | Spark's interval types |
| [deferred-columns](deferred-columns.md) | Row ids and default rows as properties of every operator, and lookups placed by cost |
| [exception-rows](exception-rows.md) | One shuffle of keys, after which only exceptions move |
| [skewed-owners](skewed-owners.md) | Owners' ranges around the partitions of hot keys |
| [aligned-exceptions](aligned-exceptions.md) | Two all-to-all exchanges fewer, spread hot keys, and a smaller sample |
| [as-of-join](as-of-join.md) | A range join below a rank bound, without enumerating pairs |
| [split-manifests](split-manifests.md) | Keeping input files out of the plan |
| [split-planning](split-planning.md) | Listing and sampling by partition |
| [distinct-speculation](distinct-speculation.md) | Deduplication without the wide columns, verified before the commit |
| [packed-keys](packed-keys.md) | Packed identifiers and key filters |
| [last-stage](last-stage.md) | The main job's lookup and write |
| [dataframes](dataframes.md) | One analyzer for DataFrames and SQL |
| [spark-connect-server](spark-connect-server.md) | A Spark Connect server that survives its leader |
| [subpartitions](subpartitions.md) | Spilling a task's input once for all its operators |
| [task-fusion](task-fusion.md) | Small tasks in one operator tree, each with its fingerprint |
| [small-tasks](small-tasks.md) | The fixed costs of small tasks and short batches |
| [lookup-order](lookup-order.md) | Starting the large pages of a second scan first |
| [stored-draw-inputs](stored-draw-inputs.md) | Draws above Python functions that vary |
| [dataframe-identity](dataframe-identity.md) | What a DataFrame or an operation keeps between its jobs |
| [spark-connect-cache](spark-connect-cache.md) | A cache that keeps its rows |
| [python-functions](python-functions.md) | Python in child processes, and why Java functions are not |
| [pools](pools.md) | Sharing slots between large and small jobs |
| [progress](progress.md) | Remaining time, error positions and CPU time |

## Shuffle and I/O

| Entry | Subject |
| --- | --- |
| [shuffle-layout](shuffle-layout.md) | One segment format for 1 to 60,000 partitions |
| [shuffle-strings](shuffle-strings.md) | Compressing short strings in small pages |
| [shuffle-compression](shuffle-compression.md) | When compressing is faster than sending |
| [shuffle-scale-out](shuffle-scale-out.md) | The shuffle on 100 machines and beyond the page cache |
| [owner-prefetch](owner-prefetch.md) | Fetching partitions while their producer runs, and two-level routing |
| [shuffle-vector-loops](shuffle-vector-loops.md) | Packing identifiers in vectorized loops |
| [shuffle-memory](shuffle-memory.md) | Indexes and reader state that do not grow with the shuffle |
| [shuffle-memory-traffic](shuffle-memory-traffic.md) | Cache misses in sorting and decoding |
| [shuffle-pages](shuffle-pages.md) | Page sizes for many readers, repeated keys, and the middle stages' CPU time |
| [shuffle-recovery](shuffle-recovery.md) | Reading past dead, paused and damaged sources |
| [transport](transport.md) | Connections, authentication and TLS |
| [parquet-codec](parquet-codec.md) | Why Lineal has its own Parquet reader and writer |
| [parquet-statistics](parquet-statistics.md) | Which statistics and footer fields to trust |
| [legacy-timestamps](legacy-timestamps.md) | Spark's Julian timestamps in every zone |
| [large-parquet-pages](large-parquet-pages.md) | Splitting and streaming pages of 100 MB |
| [parquet-string-writer](parquet-string-writer.md) | Encoding and compressing long strings |
| [string-clustering](string-clustering.md) | Ordering rows for the compressor |
| [Clustering a whole batch](wide-clustering.md) | Buckets by prefix for tables in an object store |
| [buffer-reuse](buffer-reuse.md) | Reusing the arrays of scans and writers, and their roofline |
| [text-formats](text-formats.md) | Splitting and inferring CSV and JSON Lines |
| [csv-detection](csv-detection.md) | Choosing a reading only when no other is plausible |
| [json-parsers](json-parsers.md) | Our JSON parsers against Jackson |
| [s3-store](s3-store.md) | The S3 client's CPU cost, its timeouts, and sharded buckets |
| [store-traffic](store-traffic.md) | The input cache, read-ahead and the placement of uploads |
| [upload-schedule](upload-schedule.md) | File sizes, concurrent uploads and the choice of server in a sharded bucket |
| [no-guessed-types](no-guessed-types.md) | Refusing results that depend on a guessed type or layout |
| [partitioned-writes](partitioned-writes.md) | Partition transforms and file sizes |
| [routed-writes](routed-writes.md) | Partitioned and sorted writes without a second move of wide rows |
| [portable-parquet-encodings](portable-parquet-encodings.md) | Encodings that older readers accept |
| [request-limits](request-limits.md) | Pacing requests to a throttling store |
| [segment-directory](segment-directory.md) | Versioned segment lists |
| [one-exchange](one-exchange.md) | Prefetch and relays at every size |
| [exchange-overhead](exchange-overhead.md) | The shuffle's CPU time per request and per segment, and when to ask |
| [slow-servers](slow-servers.md) | No second execution on a saturated server |
| [spark-conventions](spark-conventions.md) | Reading files as Spark does in Spark's interfaces |
| [malformed-rows](malformed-rows.md) | Keeping or dropping malformed rows, with an exact count |
| [catalog-interface](catalog-interface.md) | One interface for all catalogs, and why the OAuth2 client is our own |
| [catalog-credentials](catalog-credentials.md) | Credentials that each process gets from the catalog |
| [lookup-prefetch](lookup-prefetch.md) | Using an idle store for the lookup and the commit |
| [http-server](http-server.md) | Jetty in place of our own listener |

## Start-up

| Entry | Subject |
| --- | --- |
| [cold-start](cold-start.md) | Where the time of a small job goes |
| [garbage-collection](garbage-collection.md) | The collector, and the cost of touching new memory |
| [jit-compilation](jit-compilation.md) | The cost of compilation in new workers |
| [critical-path](critical-path.md) | The fixed costs of a job |

## Measurements and reviews

| Entry | Subject |
| --- | --- |
| [main-job-profile](main-job-profile.md) | Where the attribution job's time goes |
| [target-measurements](target-measurements.md) | Every run of the main job beside its peers on realistic logs |
| [end-to-end](end-to-end.md) | Spark and the roofline on the same VMs |
| [recovery-on-vms](recovery-on-vms.md) | Lost and slow workers on 60 VMs, and the timed model's error |
| [performance-0.2.0](performance-0.2.0.md) | The figures of release 0.2.0 |
| [performance-0.3.0](performance-0.3.0.md) | The figures before release 0.4.0 |
| [performance-0.4.0](performance-0.4.0.md) | The runs behind the figures of release 0.4.0 |
| [performance-0.4.1](performance-0.4.1.md) | The runs on one machine for release 0.4.1 |
| [spark-compatibility](spark-compatibility.md) | Whole queries compared with Spark |
| [spark-differential](spark-differential.md) | Every function compared with a running Spark |
| [implicit-casts](implicit-casts.md) | Which casts a call may add |
| [query-semantics](query-semantics.md) | Clause combinations, aggregates and ignored syntax |
| [realistic-benchmark](realistic-benchmark.md) | Realistic logs, and a start-up cache that has not seen the job |
| [fault-audit](fault-audit.md) | Client histories under faults, checked against the promises |
| [release-review](release-review.md) | The code read against its dependencies and as a newcomer; the upgrade from 0.1.0; the docs' commands |
| [query-review](query-review.md) | Wrong answers in the planner, and spilling queries compared with DuckDB |
| [checkpoint-policy](checkpoint-policy.md), [batch-size](batch-size.md), [recovery-tuning](recovery-tuning.md) | The scheduler's trade-offs |
| [cluster-scale](cluster-scale.md) | From 10 to 1,000 machines |
| [400-workers](400-workers.md) | The main job on 400 and 100 machines |
| [time-table-0.4.1](time-table-0.4.1.md) | Where the time goes on 400 workers, before and after the work on 0.4.1 |
| [full-size-0.4.1](full-size-0.4.1.md) | Where the time goes with 1.9 TB on 400 cores |
| [bounded-storage](bounded-storage.md) | When copies are deleted, their budget, and a full store |
| [production-path](production-path.md) | The main job with HTTPS, checkpoints and many partitions |
| [last-stage-limits](last-stage-limits.md) | The roofline of the lookup and write |
| [last-stage-floor](last-stage-floor.md) | What remains in the last stage on three inputs, and what did not pay |
| [manual](manual.md) | A guide whose commands are tested |
| [test-runner](test-runner.md) | Running the tests of all modules from one queue |
| [checks-of-commit-faults](checks-of-commit-faults.md) | Commit faults and progress in the checkers |
| [promises-stated-more-narrowly](promises-stated-more-narrowly.md) | Five statements about tables that changed in release 0.3.0 |
| [independent-check](independent-check.md) | Client histories, random scripts and changed fault tests, checked by a model that wrote none of the code |
| [final-check](final-check.md) | The promises of release 0.4.0, checked against client histories |
| [loosened-checks](loosened-checks.md), [leads-0.4.0](leads-0.4.0.md) | The checks that 0.4.0 had loosened, and its testers' unconfirmed suspicions |
