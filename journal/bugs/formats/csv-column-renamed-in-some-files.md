# A CSV column that a file lacks was refused instead of NULL

No script. A model that tested file inputs reported the lead, and one that compared the docs with the promises found the refusal.

**Lead.** With `header=true&schema=id INT, tax INT` over `id,tax` and `id,vat`, `sum(tax)` omits the second file.

**Undone fix.** Commit `13cfdcad` failed the scan if a file lacked a declared column and had an undeclared name. That broke promise F7,
"a column that a file lacks is NULL", for every export that drops one column and adds another. Parquet and JSON read such files by name too.

**Fix.** Once a table matches by name, a missing column is NULL, also if no sampled file has it. Only the choice between names and positions
can be refused: `id,Unit Price` under `id, unit_price` fits both, and released versions matched it by position.

**Refuted for inferred schemas.** Without `header`, such files are refused, also outside the sample. With `header=true` the table has both columns,
and an unsampled name fails a query of all columns, as F7 says.

**Misspelled names.** That fix made `amuont` over `id,name,amount` a column of NULLs, which `ac5a70b3` refused, as a model that tested it reported.
A declared name that no sampled file has is refused again if an undeclared name is within one edit of it. Digits are no edit, so `phone2` beside `phone1` is NULL.

**Cost.** A missing `rate` beside an unread `date` needs both in the schema. A name with several errors still reads as NULL, like any missing column.

**Tests.** `CsvTableRuleTest.readsDeclaredColumnThatAFileLacksAsNull`, `readsDeclaredColumnThatAllFilesLackAsNull`, `infersBothNamesOfARenamedColumnOrFails`,
`refusesADeclaredNameThatAllFilesSpellDifferently`.
