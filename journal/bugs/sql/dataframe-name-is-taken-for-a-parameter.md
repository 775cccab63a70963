# A DataFrame's column name was taken for a parameter

A model tester's lead, confirmed with Spark 4.1.2.

- **Symptom.** `alias("${y}")` was refused for lack of a parameter. Spark keeps the name.
- **Cause.** A plan is translated to SQL, where a quoted name could have parameters but no escape.
- **Fix.** In a quoted name `${$}{` stands for `${`. The translator writes it, and so does the stored text of a view. A raw form, such as `r` before the backtick, would have changed valid SQL.
- **Also.** The new test showed that a reader's schema rejected a name with a backtick. `TypeParser` now reads a doubled one.
- **Test.** `test_a_name_has_no_parameter` in `test_dataframes.py`.
