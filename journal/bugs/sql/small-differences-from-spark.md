# Five small results differ from Spark's

Script: `connectors-7-unlisted-differences-from-spark`. Found by a model that tested the connectors.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `INSERT` with a column list swapped struct fields | Only `BY NAME` checked their names | Refused, because Spark matches by name for Iceberg and by position for Parquet |
| `PARTITION (ts = 2024)` meant 2,024 seconds | The number was cast | Its text is cast |
| `count(*, k)` ignored the star | Each star of `count` was dropped | Only a sole star is |
| `x NOT IN ((query))` was true for no rows | The parser dropped the inner parentheses | They make a scalar subquery |
| `VALUES (16777217), (2F)` was `DOUBLE` | It used the rule of `UNION` | It is `FLOAT` |

`bin/table-differential` generates such structs, and counts the new error among the documented refusals.

Cost: `IN ((query))` with several rows now fails, as in Spark. Tests: `WriteStatementTest`, and `queries.txt` of `SqlSemanticsTest`.

Refuted lead: `MERGE ... INSERT VALUES (...)` without a column list is a syntax error in Spark 4.3.0 too, at the same token.

Refuted lead: CSV inference reads `10:00:00 BST` as UTC+6, Java's Bangladesh time. Spark 4.3.0 infers the same type and instant.
