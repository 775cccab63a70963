# Spark's conventions in its readers

Fifteen reproductions against 0.4.0 had one cause. The DataFrame reader, ``format.`path` `` and `USING` translated each of Spark's options to the nearest of Lineal's: `header` to `skip_rows=1`, the locale to `decimal_separator=.`, `recursiveFileLookup` to `partitions=ignore`. Each pair agrees on clean files only. There were also two translators, with different options.

| Option | Verdict |
| --- | --- |
| One more table option for each difference | Rejected. About ten options that nobody sets by hand |
| Change Lineal's own rules to Spark's | Rejected. `--table` promises detection, recursion and strict values |
| Parse with univocity and Jackson, as Spark does | Not built. A second reader that makes a string of each field, for the interface that most jobs use |
| **One option, `conventions=spark`, and one translator** | Built: `SparkReadOptions`, `SparkListing`, `SparkLayout`, `SparkTypes`, `SparkValues`. The tokenizer and the scanner are shared |

Where Spark misreads without notice (`2,5` is 25 in a `DECIMAL`; a stray quote), `FAILFAST` still fails. The tolerant modes give Spark's row, because they would otherwise drop a row that Spark keeps.
Where the manual of 0.4.0 promised more than Spark gives (doubled quotes, JSON keys in any letter case), the promise stays.

## Keys outside the sample

`select([c for c in df.columns if ...])` looks like any projection, so a plan cannot always show whether a missing column matters. A column that `* EXCEPT`, `drop` or `withColumn` omits from a sampled table now counts as read. A DataFrame of inferred JSON fails on such a key in every job, once the client has [received its columns](bugs/formats/unsampled-json-key-failed-every-job.md).
Tables of up to 256 files and 4 MiB are now sampled completely, so it concerns only larger ones, for which `check_columns=false` disables the check.
Inference by a job over all files, as in Spark, was not built: the server keeps no schema between actions, so each action would read the input twice.

## Check

`bin/pyspark-differential files` generates files, options, globs, exports and save modes. It corrected one wrong guess, that `inferSchema` deletes commas as a declared `DECIMAL` does. It also found the unquoted `emptyValue` and the `DATE` that an export moved in `Pacific/Apia`.

## Cost

CPU seconds of a scan of all six columns on four cores, with start-up, in alternating runs. The machine was overloaded, so only large changes would show. The CSV file has 955 MB, and the JSON file 879 MB.

| | 0.4.0 | With the conventions |
| --- | --- | --- |
| CSV, `USING` | 11.4, 11.6, 11.9 | 9.8, 12.4, 10.7 |
| CSV, `USING`, `PERMISSIVE` | 11.0, 11.6, 11.0 | 9.7, 12.0, 11.4 |
| CSV, `--table` | 12.9, 9.5, 12.1 | 11.6, 9.9, 10.9 |
| JSON, `USING` | 12.8, 12.1, 10.8 | 13.0, 14.0, 11.3 |
| JSON, `--table`, median and range of nine | 12.7 (10.9 to 16.1) | 12.6 (11.8 to 14.3) |
| Parquet of the CSV rows, by path | 12.5, 9.9, 15.1 | 12.3, 12.0, 13.2 |
