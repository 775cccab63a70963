# Release review

## Problem

The tests were written by the authors of the code, so they share its assumptions. Before the release, a model that had
written none of the code read it against the sources and specifications of its dependencies, then as a newcomer would.

## Method

`storage`, `table` and most of the Parquet reader were read line by line, as were the scheduler's acceptance, checkpoint,
rollback, commit and cleanup code, the analysis of writes and the Parquet writer's statistics. The references were the Iceberg 1.12.0 sources,
`parquet.thrift`, Calcite's grammar template and the projects' issue trackers. Amazon S3 was not available, so its behavior is
tested on MinIO or with constructed replies. The operators, functions and shuffle were left to [a second review](query-review.md). The text formats were read later; see below.

Each suspicion was first reproduced, by a failing test or on a running cluster. The two exceptions are marked †: they were
fixed from reading, and their tests came afterwards.

## One job could stop a cluster for good

This was the worst finding, and it was not in any of the four dependencies that I set out to check. It came from asking
whether everything that the log can write can also be read.

| Input | What happened | Fix |
| --- | --- | --- |
| A column without an alias, whose expression has over 50,000 bytes | Its text becomes a map key in the plan. Jackson limits keys only when it reads, so the job was logged, no worker could decode it, and no coordinator could ever replay the log | The binary form has no read limit on names and strings |
| `SELECT '\ud800'` | Smile refuses an unpaired surrogate, which ended the leader's term | It is written as U+FFFD |
| 390 additions over a struct of 95 levels | The planner's depth limit ignored types | Submit encodes the plan, and refuses over 840 levels |

My first fix for depth raised Jackson's limit from 1,000 to 2,000, which made it worse: the entry was now written, and
decoding it overflowed the stack of the worker's link and of the election thread. A later test run overflowed 1 MiB at a
depth that the planner had always accepted. Threads now have 8 MiB. The lesson is to measure the encoded form itself,
before it is logged, instead of each thing that contributes to it.

## Lost data and wrong answers

| Area | Assumption | Fact | Effect before the fix |
| --- | --- | --- | --- |
| Planner | The catalog checks each `PARTITION` clause | Only a table's first write in a script reaches the catalog | A later `INSERT OVERWRITE t PARTITION (day = 'b')` replaced all of an unpartitioned table, and succeeded |
| Expiry | A file in a `lineal-JOB` directory belongs to this table | Iceberg can import another table's files | Expiry deleted a live file of the other table |
| History † | `jars/` below `--state` is ours | Users have directories of that name | Their files would have been deleted after 30 days; ours is now `jars-v1/` |
| Iceberg | The library decodes any bound | Version 3 promotes `date` to `timestamp`, and the library returns the old days as microseconds | Matching files were pruned |
| Iceberg | The library refuses unknown versions | It parses the unfinished version 4 | Such a table was read as if it were version 3 |
| Parquet | `min_value` and `max_value` are always valid | They need `column_orders`. Arrow before 4.0 (PARQUET-1655) and ClickHouse until 2025 misordered decimals | Matching row groups were skipped |
| Parquet | We can read what we write | The reader stops at 200 levels, and the writer did not | A committed table was unreadable |
| S3 | An empty path segment marks a directory | `day=1//a.csv` is an ordinary key | The file's rows were omitted |
| Listing | A directory of files has no Iceberg metadata | A glob can cover a table, and a first commit can land between pinning and listing | `v1.metadata.json` was taken for JSON Lines input |
| Listing | A `data/` directory without metadata is ours | It can hold a table of plain files | `INSERT INTO` hid the existing rows |
| Calcite | Its comments are Spark's | Spark's nest | `1 /* a /* b */ + 5 -- */` added the 5 |

## Hangs and wrong errors

| Area | Finding |
| --- | --- |
| REST | A commit refused with HTTP 400 counted as a lost race, so the job prepared new manifests in a loop and only logged the catalog's message. It now fails with that message |
| REST † | The JDK's request timeout ends with the headers, so a stalled body would have blocked a commit indefinitely |
| REST | One 429 or 503 on a read failed the submit. Reads are now repeated; commits still are not |
| S3 | A key with a control character made every listing of its directory unparsable. Listings are now URL-encoded |
| S3 | The SDK's throttling codes were fatal if the status was 400. `KMS.ThrottlingException` is retried as a precaution; I found no record of S3 returning it |
| S3 | An empty `AWS_ENDPOINT_URL_S3` hid `AWS_ENDPOINT_URL` and selected Amazon |
| S3 | The marker object of a directory made in the console blocked creating a table there |
| Iceberg | Clearing the partition of NaN reported corrupt metadata; so did a consistency record of a later version |
| Iceberg | A map's key is always required, which counted as a constraint that a write cannot check, so no table with a map accepted an append |
| Calcite | `SELECT 1 EXCEPT SELECT 2` did not parse |
| CLI | `cluster start` accepted a token and a worker secret, and ignored them |

## Checked without a finding

- S3: paging, 1,000 keys per delete and its per-key errors, 409 against 412, the size of one PUT, range and version errors.
- Iceberg: requirements against replay and late arrival, delete manifests, identity partition values, name mappings, branch
  retention. Twelve awkward partition values (NaN, -0.0, NULL, empty, binary, before 1970) were overwritten here and read by PyIceberg.
- Parquet: NaN and signed zero in bounds, truncated strings, deprecated statistics, legacy lists, both page versions.
- Calcite: about 75 probes of precedence, literals and lexing, compared with Spark's grammar as I know it and not with a run.
  Apart from the two above, each difference was an error message: `>>>`, `1 = 1 IN (true)`, a no-break space.

Two hazards cannot be fixed on our side, and are now in `docs/reference/tables.md`: NFS clients that cache a missing file, and another
engine that deletes old `vN.metadata.json` objects during a commit.

## CSV and JSON Lines

The readers, their samplers and the value parsers were read line by line for values that change or rows that vanish without an error.
`TextMisreadTest` failed on each of these before its fix, except for the unexpected header, which was added from reading.

| Input | What happened | Now |
| --- | --- | --- |
| The sampled dates all have equal day and month, as in a compressed log that starts on `01/01/2024` | Day first was assumed, so a later `01/02/2024` could be a month off | An error at the first date that depends on the order |
| `01234` outside the sample, in a column inferred as `BIGINT` | 1234 | An error, as for any value that does not fit |
| `30d`, `5f` or `0x1p3` in a `DOUBLE` column | Java's syntax gave 30, 5 and 8 | An error |
| `123e4567`, or `1e39` as a `FLOAT` | Infinity | `STRING` if inferred, otherwise an error |
| `+4915112345678` | The sign was lost, although a comment said otherwise | `STRING` |
| Integers of over 38 digits, or of over 53 bits beside a fraction | Rounded to a `DOUBLE`, in JSON too | `STRING`, or an error outside the sample |
| `1.234` in a declared `DOUBLE` column of a file with semicolons | The point was taken as decimal | An error, unless another column shows the separator |
| `a;1,5` without a header | Split at the comma into `a;1` and `5` | An error that asks for the delimiter |
| With a declared schema: a file without a header outside the sample; a first row with `NaN` or with a column's name as a value; sparse rows above a blank line | Those rows were dropped as a header or title | Read, or an error |
| With a declared schema of strings: an unexpected header outside the sample | It became a row | An error |
| Two files appended with both headers | The second became a row, and every column a `STRING` | An error, within the sample |
| A title above the header | Its spaces decided whether values are trimmed | The header's do |
| UTF-16 without a byte order mark | Zero bytes in every value | An error that asks for the encoding |
| `2024-1-1 5` as a `DATE`, `01234` as a JSON number, an unpaired JSON surrogate | The hour or zero was dropped; `?` | Errors; U+FFFD |

Several have one cause: a rule was applied to the sample, and the scan then used a more lenient parser. The new checks slowed
reading clicks from CSV by 2% in the best of 25 passes and by 7% in the median.

A tool then rewrote one CSV and one JSON Lines sample in 125 ways in which people and spreadsheets save files. None gave a wrong
value, before or after the fixes. Seven are refused with the cause. Numbers with a Unicode minus, brackets, units or full-width digits
stay `STRING` columns with their text unchanged, and spreadsheet date serials stay numbers.

This review left three misreads. `1,234` in a tab-separated file, and totals or a repeated header outside the sample, were
[fixed later](text-formats.md#decimal-separators). `\\` is still two backslashes in a file of Spark's whose first rows have no `\"`,
since such a file is also valid under RFC 4180.

## Structure

Module dependencies were sound, and no source file reached 400 lines. A duplicate search over 1,082 files gave 223 pairs; the
largest 40 were option declarations, constructors, registration tables and test setup, and were left. Searching by purpose found
what it missed: SHA-256 and recursive deletion were each written twice, and so was the filter for cleared partitions. Two unused members were removed, two store counters that
nothing read became metrics, about 25 identifiers were renamed, and qualified class names became imports. Methods of small value
types and builders, such as `clear` and `build`, keep one-word names.

`StoredFormatTest` holds a log, history and table of release 0.1.0, cut off between an intent and its publication. Checking
only that they parse would pass if a renamed field became null, so the test resumes the jobs and compares their rows.

## Upgrading from 0.1.0

The shuffle's page layout changed after 0.1.0, and `StoredFormatTest` has no checkpoint. So a 0.1.0 cluster of two workers was stopped
during a job with `checkpoint=always`, and a cluster of `707cb73` was started on its state. The main job had 10 million clicks, and each
output was checked with `examples/attribution_check.sql` and `verify`.

| Job | Stopped | Outcome |
| --- | --- | --- |
| Main job | In the first scan | Recomputed; correct |
| Main job | In the join; in the last stage; there with 2,000 partitions | One rollback each; correct, and no staged file of 0.1.0 stayed |
| Main job with a hash in place of `RAND()` | In the last stage | Recomputed with equal fingerprints; correct |
| Main job with `rollback.limit=0` | Near its end | `ROLLBACK_LIMIT_EXCEEDED`; cleanup left no file |
| A random view that is read on both sides of a `COMMIT` | After the commit | `CONSUMER_ALREADY_COMMITTED`, which names the published snapshot |
| `DISTINCT` over CSV | In the scan | Recomputed; the expected count and sum |
| A query; a query that had ended | Part-way; afterwards | The expected row counts |

No job hung, and the stop in the last stage gave the same result at `061accd`. Readers refuse an old frame as they would a corrupt one, so the timeline says `COPY_DAMAGED` and not that the release differs.

Partitioned tables with two commits of 0.1.0 were read, verified, appended to and expired by the new build: on files, on a bucket sharded
over two MinIO servers, and with only the data on that bucket. Row counts and checksums matched the input, and 0.1.0 verified the new snapshots.

One fault was found, by reading: messages and frames had changed, but the handshake still had version 1. A rolling update, which is the default
for the workers in `deploy/kubernetes.yaml`, could have mixed the releases. The version is now 2, and on real processes each release's
coordinator refuses the other's worker. Only the coordinator logs the cause.

## Documentation

The README, the changelog and `docs/` were reread against the commits since 0.1.0, and their commands were run from a fresh clone. A script
checked links, anchors, paths, and the names of test classes and methods; none was stale.

| Commands | How they ran |
| --- | --- |
| README, table maintenance, the examples of `sql.md` and `formats.md`, the user function, the configuration file, the release archive | With 1 million clicks; `demo` unchanged |
| Several machines, TLS, `curl`, the Java client, sharded buckets | On loopback, with MinIO |
| Simulator, JMH, the tests of `sql.md`, `bin/fault-test` | With fewer seeds, iterations, queries or jobs. `protections` with 200 seeds and `SpillDifferentialTest` with 2 queries then failed their own checks of coverage |
| `benchmarks/run` | Once each with 1 million clicks, without Spark, Comet or TPC-H |
| `bin/test`, `benchmarks/cluster`, the simulator's `preemption` | Left to the release's own tests and measurements |
| The example of a REST catalog, `bin/fault-test --coordinator`, `deploy/` | Not run: they need a catalog service, several machines, Docker, Kubernetes or Airflow |

The changelog lacked the upgrade steps and three fixes. Its advice on the garbage collector covered only the parallel one, but any
other also stops the JVM. `operations.md` still recommended pre-touching the heap, a remedy for the earlier collector.
