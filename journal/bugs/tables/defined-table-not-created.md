# `INSERT INTO` could not create a table that `--table` names

Script: `tables-11-table-option-cannot-create-table`. Found by a model that tested tables.

- **Symptom.** `TABLE_NOT_FOUND` on a script's first run.
- **Cause.** The target was looked up like an input, for which an empty path is an error.
- **Fix.** `Namespace.findTarget` takes it for a missing table.
- **Cost.** None.
- **Test.** `TableAliasTest.createsATableAtItsDefinedPath`.
