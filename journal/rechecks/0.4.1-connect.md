# Recheck of DataFrame identity and names

A model tester ran about 270 small programs on Spark 4.1.2's Connect server, on release 0.4.0 and on the new build, and compared the results. No changed fault test belonged to this area. Failovers and resent requests were only read, not run.

| Area | Programs | Verdict |
| --- | --- | --- |
| Stars, aliases, lambda parameters, `arrays_zip` | 96 | No wrong result. Spark also refuses each star that is newly refused |
| `F.rand()` and its relatives in two actions | 59 | Three lambdas were newly refused. [Fixed](../bugs/determinism/generated-seed-is-removed.md) |
| Listings, splits, scopes of `spark.sql` | 50 | A replaced partition failed the reads of the others. [Fixed](../bugs/formats/replaced-partition-fails-other-reads.md). No split was refused |
| A view after a change of the time zone | 51 | As in Spark, except that `current_timezone()` keeps the view's zone |
| `cogroup` with keys of two types | 14 | [Refused](../bugs/user-functions/cogroup-converts-keys.md) where Spark does not match them |

Afterwards, draws above 42 relations were compared before and after `cache`. Those above a sample with their seed, and above `mapInPandas`, [still differ](../bugs/determinism/cache-changes-draws-above-it.md).

## Remaining differences

- A file that is touched, or rewritten under its name, fails its reader with `INPUT_CHANGED`. Spark and 0.4.0 read it. Accepting it could mix two loads of a directory.
- If a view of a cached DataFrame fills the cache, the DataFrame gets the current files instead of its listing.
- Which tied row `dropDuplicates`, `row_number` or `limit` keeps depends on the columns that an action reads, and so does a draw above it. 0.4.0 does the same.

## Times

Both builds ran alternately, each with one worker of two cores on a busy host, before this recheck's fixes. The times are medians and ranges in seconds.

| Action | 0.4.0 | New build |
| --- | --- | --- |
| `collect` of one row from a new reader | 0.030 (0.026 to 0.053) | 0.037 (0.031 to 0.110) |
| An aggregation of 20 million rows | 0.98 (0.92 to 1.03) | 1.03 (0.93 to 1.13) |
| 20 of 10,000 local partitions, from a new reader | 0.25 (0.18 to 0.30) | 0.55 (0.44 to 0.67) |
| The same, from a used reader | 0.17 (0.16 to 0.22) | 0.16 (0.14 to 0.20) |
| A union of 100 new readers | 0.30 (0.30 to 0.34) | 1.00 (0.96 to 1.02) |
| The same, from used readers | 0.27 (0.25 to 0.29) | 0.28 (0.28 to 0.30) |
