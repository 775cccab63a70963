# A minus sign after `FROM` becomes part of a name

Script: `connectors-5-minus-after-from-is-part-of-name`. Found by a model that tested the connectors.

- **Symptom.** `extract(DAY FROM b-a)` looked for the column `b-a`.
- **Cause.** Calcite's lexer accepts BigQuery's hyphenated table names after `FROM` and other keywords.
- **Fix.** The build removes that switch of the lexical state.
- **Cost.** A table name with a hyphen needs backticks, as in Spark. **Test.** `queries.txt` of `SqlSemanticsTest`.
