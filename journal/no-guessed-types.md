# No result may depend on a guessed type or layout

## Problem

Inference fell back to `STRING`, and text order then gave wrong results without an error. A model compared release 0.3.0 with Spark: a day's range over hourly partitions counted 0 rows instead of 24, one `""` in JSON made `max(total)` 9.5 instead of 120.25, and the CSV values `08`, `9`, `10` had the maximum `9`. A guessed CSV header or title changed `count(*)`.

## Types

Spark 4.3 was run on 37 sets of partition values, 19 JSON columns and 10 declared types. Two assumptions were wrong: Spark infers no `TIMESTAMP` from `00:00:00.123`, and `1.0E10` is a `DECIMAL`, so beside `2.5` it gives a `STRING`. `PartitionTypes` follows both. Two behaviors were not copied, because they lose data: Spark reads the directory `window=7d` as 7.0, and discards a whole array for one `""` element.

## Columns that remain text

| Option | Verdict |
| --- | --- |
| Infer the majority's type, and read the other values as NULL | Rejected: a malformed value never silently becomes NULL |
| Refuse the table | Rejected: copying, grouping and joining such a column are correct |
| Warn | Rejected: the job still commits wrong rows |
| Refuse the expressions that depend on the order | Chosen: `TextOrderCheck` |

The check runs before the optimizer, whose own sorts work with any order. It tracks nested fields, so a mixed field does not block its siblings. A function without a rule is assumed to pass the text to every string of its result, which can refuse too much. A new function that compares by order must be added to `listOrderedArguments`.

Postal codes would be refused although both orders agree, so values of one digit mask are accepted. That is proved only if the sample is the whole table.

Limit: the decision uses the sample. A column that is text there and numeric elsewhere has text order, as in Spark.

A CSV file was saved in 71 variants and a JSON file in 49, and queried with `max` and `min`. No CSV variant got text order; eight were refused by this check. Five JSON variants got it: every number or date was a JSON string. Such a field is text by its writer's choice and in Spark, so it is accepted.

## CSV header and title

No rule can separate `alice,unknown` above `bob,31` from a header. `LayoutCheck` therefore needs an option, a schema or a column name. Only a returned `SELECT *` is exempt, because its column names show the reading. The cost is `header=true` for `count(*)` and `INSERT ... SELECT *`.

## One layout

Each batch used to parse its file's start under up to eight dialects, and the sampler passed its decisions as four option strings. `LayoutDetector` now runs once and puts a `CsvLayout` in the plan; `LayoutValidator` parses one dialect, and a second time to check trimming. The effect on speed was not measured. Lost: a table whose files have different delimiters, and an escape character or title that only a file outside the sample shows. Each is now an error.
