# `VALUES` and `UNPIVOT` turned strings into numbers

Scripts: `script-7-values-list-changes-strings`, `script-8-unpivot-changes-strings`. Found by a model that tested scripts.

- **Symptom.** `INSERT INTO t VALUES ('01234'), (90210)` stored `'1234'`. `UNPIVOT` of a string and a decimal column rounded an account number to a `DOUBLE`.
- **Cause.** Both took the common type of `UNION`, which parses strings. The comparisons with Spark give each column of `VALUES` one type, and have no `UNPIVOT`.
- **Fix.** Both refuse such types, also nested, as Spark does. `UNPIVOT` now also shares the rule that integers beside a `FLOAT` become `FLOAT`.
- **Cost.** A string or parameter beside a number or date needs a cast. **Test.** `query_refusals.txt` of `QueryResultTest`.
