# The plan with exception rows published deleted rows

Found by a model that tested the plan on Iceberg tables with delete files ([independent check](../../independent-check.md)). No release has the bug.

- **Symptom.** `SELECT DISTINCT * FROM clicks LEFT JOIN ...` succeeded with rows that equality or position deletes had removed.
- **Cause.** A lookup skipped the delete files, because it used to be asked only for ids that the first scan had kept. The lookup of exception rows emits every row that is no exception, and a deleted row is none.
- **Fix.** A scan applies its deletes unless the planner marks it, which it does only for a plain lookup.
- **Test.** `DistinctSpeculationTest.deletedRowsNeitherSurviveNorRefute`.
