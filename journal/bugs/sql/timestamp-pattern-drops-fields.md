# A timestamp pattern ignores fields of the value

Script: `files-10-timestamp-pattern-ignores-offset`. Found by a model that tested file formats; the other cases were leads.

| Case | Cause | Fix |
| --- | --- | --- |
| With `timestamp_format`, the second pass of a repeated hour was one hour early | `PatternParser` preferred the region to the offset, and lost the zone name's `CET` or `CEST` | It takes the formatter's instant |
| `HH:ss`, or `a` without an hour, gave midnight | Only two fields counted as a time | Every time field does, so the value is rejected |
| `date_format` stored a year beyond the range of `DATE` | No check | The value is rejected |
| `to_timestamp('11-365', 'MM-DDD')` gave 31 December | `java.time` compares the fields only if there is a year | Fails, as in Spark |

The comparison with Spark reads no files, and could not have shown the first case: Spark's `to_timestamp` also prefers the region, so ours keeps that.
The new test therefore formats instants around clock changes with `java.time` and reads them back. `values.txt` had no pattern with a day of the year.

**Cost.** None. **Tests.** `PatternParserTest`, `scalar-results.txt`.
