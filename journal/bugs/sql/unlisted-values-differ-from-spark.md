# Values that differ from Spark, or that Spark refuses to compute

Known bugs, which models found in earlier comparisons with Spark, and four leads. They had no script. Each case was rerun beside Spark 4.3.0.

| Case | Outcome |
| --- | --- |
| A `RANGE` frame of months at the end of a month, or of days at a clock change | As in Spark, a bound never moves back. The former result followed the SQL standard; failing such jobs instead would have hit every dense table |
| The scale of `sum(x) / 3` beside the `ROLLUP` key `3` | As in Spark: the literal counts by its digits, although it has become a column |
| `timestampdiff` of `TIMESTAMP_NTZ` in the skipped hour | Already equal to Spark |
| `(a, b) IN ((...))` matched 2^53 + 1 with the `DOUBLE` 2^53 | Refused if a field's cast could round a number. Other casts stay, since `(bigint_column, b) IN ((1, 2))` is common and has one meaning |
| Structs of other types whose field names have other positions | Refused. With equal types Spark compares by position too |
| A string plus or minus months | Refused, as in Spark: it could denote a date or a timestamp |
| `INTERVAL '1 day 2' DAY` was 3 days | Refused. The parser joined the amount and the unit before it read them |
| `try_to_number` of digits outside ASCII was NULL; `is_valid_utf8(X'80')` failed | As in Spark |
| `keyed_hash` cached dictionary hashes by array identity, although its input may be reused | Shown with a reused array in `KeyedHashNodeTest`, not with a job. Removing the node's cache did not pass the test: `DictionaryNode` had a second one around it |

Two rules of `accepted.txt` are gone. The generated queries had few times near the end of a month, so they missed the frames.

Partition values `USING parquet` are [refused](../formats/parquet-partition-values.md) where Spark changes them.

A difference stays only if the docs state it and Lineal's value follows the SQL standard or equals Spark's:

- `IN` as a value, `DELETE` on a NULL partition and `MERGE` with repeated matches follow the standard's three-valued logic and row counts, and an omitted key of grouping sets is NULL there. docs/reference/sql.md states all four.
- A skipped assertion has [its own entry](assertion-skipped-by-later-filter.md).
- `sql-K33-named-group-in-replacement`, now the regular test `SparkQueryTest.rawReplacementStringNamesAGroup`. Spark replaces `${last}` by a variable, or by nothing, before it parses the script, even in a raw string. In standard SQL a literal is its text,
  and given that text, as `'$' || '{last}'`, Spark's `regexp_replace` returns our value. The docs state it, and released versions recommend raw strings for this.

`CAST(s AS CHAR(n))` is neither padded nor truncated in Spark either, also nested and in a comparison, which refutes that lead. A table column cannot be `CHAR(n)`.

**Cost.** `keyed_hash` hashes a dictionary once per page, at most as many values as the page has rows; not measured.
**Tests.** `SparkQueryTest`, `query_results.txt`, `query_refusals.txt`, `scalar-results.txt`, `KeyedHashNodeTest`.
