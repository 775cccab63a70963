# A shell's temporary view followed a later `ALTER TABLE`

A model tester's lead. Spark 4.1.2 keeps a view's columns after `ADD COLUMN` and `FIRST`, and fails after `RENAME COLUMN`.

- **Symptom.** `SELECT *` in a view gained the new column. With a column list, a reordering swapped values.
- **Cause.** The shell repeats the definition in each job, which expands the star anew.
- **Fix.** For a view with `*` or `TABLE`, the shell runs `DESCRIBE` once, and repeats a definition that selects those names. They are parameters, because redaction keeps names and a literal can name a column.
  Sending the analyzed view, as a Spark Connect session stores it, would need a new field in the API.
- **Cost.** One job for each such definition.
- **Remains.** A query with two columns of one name is repeated as written. A column's type still follows its table, where Spark casts or fails. `ShellTest` expects both to fail. Spark 4.1.2 accepts equal names only under a column list, and selects them by name and ordinal, which SQL cannot express.
- **Test.** `test_a_view_keeps_the_columns_of_its_star` in `test_shell.py`. `test_a_view_with_parameters_keeps_its_columns` adds `--param` and redaction, which showed no bug.
