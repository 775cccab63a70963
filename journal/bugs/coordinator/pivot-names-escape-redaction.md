# `sum()` after a pivot showed input values to other tokens

- **Found by** a model tester.
- **Symptom.** PySpark expands `groupBy().sum()` to the columns of its input. After a pivot, the job's text had their names, which are input values, in backticks, and the mask kept them.
- **Cause.** The mask worked on the text alone, and only the analyzer knows which names come from values.
- **Fix.** The planner lists the offsets of the quoted names that the analysis has made from literals, also through a checkpoint. The job's metadata keeps them, and the mask covers them. That includes `transpose`, derived names such as `sum(VALUE)`, and `select(df.columns)`. A name that a table's column also has stays.
- **Rejected, untried.** Masking every quoted name would hide all columns of a DataFrame's job. Storing the names would put the values in the record that a redaction must clear.
- **Limit.** The jobs of release 0.4.0 have no offsets.
- **Test.** `SparkConnectTest.enforcesTheRolesOfNamedTokens`.
- **Cost.** One more pass of the lexer, only over a script that has both such names and backticks.

## Open

| Bug | Release 0.4.0 | Why it stays | Expected failure |
| --- | --- | --- | --- |
| A job of 0.4.0 keeps such names | Kept them too | Its status does not differ from that of a job without such names, and masking all quoted names would hide the columns of every DataFrame's job | `RedactedOutcomeTest` |
| `toArrow()` fails if redaction renames a column, because PySpark casts the result to the analyzed schema | The same error | A client that reattaches gets its batches from the redacted job, which no longer has the names. Renaming in the analysis would change `df.columns`. Neither was tried | `DataFrameTest` |
