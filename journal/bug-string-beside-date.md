# Strings got a guessed type beside dates, and `corr` of one row was NaN

Found by a model that ran the comparisons with Spark on new seeds.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 115000 | `try_add(day, '2024-03-10')` was NULL, and `day + '1'` the next day; Spark refuses both | `+` read the string as days, although `-` reads it as a date | `try_add` fails on a string that is no integer. `+` keeps its value |
| 115000 | `sequence('2024-01-01', '2024-01-03')` gave timestamps; Spark refuses it | `TIMESTAMP` is the preferred type of a string | Refused |
| 130000, queries | `corr` of one row with NaN was NaN; Spark gives NULL | One row was recognized by a variance of 0 | By the count |
| 132000 | `date_add` of a malformed string and a column of untyped NULLs failed; Spark gives NULL | Only a literal NULL was evaluated first | As in Spark |

`make_timestamp` with 531,386,244 seconds (`--seed 92000 --samples 60`) is Spark's defect: it truncates the microseconds to 32 bits, and returns the second 5.236992.
Lineal fails, as docs/functions.md promises for an overflow. No rule excuses it, so that seed still prints it. Seed 132000 prints the same defect in `try_make_timestamp`.
Seed 133000 prints a documented failure: `||` evaluates a malformed array after a NULL one. Seed 135000 prints another: `round` evaluates its value beside a NULL scale.
The query seeds from 131000 print two more failures of Spark alone: a partial sum of intervals overflows, and `percentile(DISTINCT x)` casts a row that its `FILTER` rejects.
In a third query, which Spark cannot resolve, the layered reference sorts by a key of `ROLLUP` that Lineal computes from the other keys. Spark does so too in a reduced query.

**Undone.** Refusing every date plus a string broke `day + :count`, whose cast `ac5a70b3` documents and whose value is right.

**Tests.** `query_refusals.txt` and `query_results.txt` of `QueryResultTest`.
