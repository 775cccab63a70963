# Strings got a guessed type beside dates, and `corr` of one row was NaN

Found by a model that ran the comparisons with Spark on new seeds.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 115000 | `try_add(day, '2024-03-10')` was NULL, and `day + '1'` the next day; Spark refuses both | `+` read the string as days, although `-` reads it as a date | `try_add` fails on a string that is no integer. `+` keeps its value |
| 115000 | `sequence('2024-01-01', '2024-01-03')` gave timestamps; Spark refuses it | `TIMESTAMP` is the preferred type of a string | Refused |
| 130000, queries | `corr` of one row with NaN was NaN; Spark gives NULL | One row was recognized by a variance of 0 | By the count |
| 132000 | `date_add` of a malformed string and a column of untyped NULLs failed; Spark gives NULL | Only a literal NULL was evaluated first | As in Spark |
| 133000 | A NULL array `\|\|` a malformed one failed | `concat` of arrays evaluated all arguments | It stops at a NULL, and its rule in `explained.txt` is deleted |
| 135000 | `round('x', NULL)` failed, and `sequence` of a malformed string and NULL did not | The order of evaluation | `round` starts with its scale, and `sequence` with its start |
| 141000 | `sequence(NULL, NULL)` was an `ARRAY<INT>`. With more samples, a string was accepted as an interval step | Implicit casts | Refused, as in Spark |
| 144000 | `CASE x WHEN 'a'` failed for a NULL number | A constant was evaluated first, but Spark does not fold a failing one inside a conditional | As in Spark |

`make_timestamp` with 531,386,244 seconds (`--seed 92000 --samples 60`) is Spark's defect: it truncates the microseconds to 32 bits, and returns the second 5.236992.
Lineal fails, as docs/reference/functions.md promises for an overflow. No rule excuses it, so that seed still prints it. Seed 132000 prints the same defect in `try_make_timestamp`.

The query seeds from 131000 showed three faults of the references, and none of Lineal. Each is now compared exactly, without a rule:

| Query | Reference |
| --- | --- |
| A partial sum of intervals overflows in Spark | The exact sum of the terms that Spark lists |
| Spark's `percentile(DISTINCT x)` casts a row that its `FILTER` rejects | Spark's result with NULL in those rows |
| The layered query sorted by the column of a `ROLLUP` key, which Spark and Lineal compute from the other keys | It computes that key too |

The query seeds from 141000 showed that overflow in `try_sum`, which now has the same reference. These expressions have no rule, so their seeds still print them.
Spark gives no value for any of them:

| Seeds | Expression | Here |
| --- | --- | --- |
| 133000, 135000, 141000, 142000 | A string plus a date, or a date plus a string in a lambda | The documented cast of the string to days |
| 145000, 148000 | An array `\|\|` an untyped NULL | NULL, by the documented cast |
| 141000 | `regexp_replace` with a NULL replacement and an infinite position | NULL |
| 148000 | `try_multiply` of a column and a constant that is not valid UTF-8 | NULL |

**Undone.** Refusing every date plus a string broke `day + :count`, whose cast `ac5a70b3` documents and whose value is right.

**Tests.** `query_refusals.txt` and `query_results.txt` of `QueryResultTest`, and `UnneededValueTest`.
