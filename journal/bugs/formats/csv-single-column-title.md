# A CSV file of one column is read as a table with a title (open)

A lead of a model that tested the product, reproduced by another; there is no script.

- **Symptom.** The lines `x`, `a;b` and `1;2`, with or without a blank line after `x`, give the columns `a` and `b` and one row.
- **Cause.** These are the bytes of an ordinary export with a title, which `docs/reference/formats.md` says is detected.
- **No fix.** The content cannot tell the two apart, so a refusal would hit every such export. None was attempted. A script that names `x` fails, and so does `schema=x STRING`; `delimiter=,&header=true&skip_empty_rows=true` reads both rows. Without `delimiter`, those options do not decide it.
- **Test.** `FileInputTest.singleColumnThatResemblesATitledTableKeepsItsRows`, expected to fail.
