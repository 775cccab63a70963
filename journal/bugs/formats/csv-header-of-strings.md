# A CSV file of strings was refused although the script named its columns

Scripts: `golden-2-csv-of-strings-is-refused`, `files-k6-first-row-guessed-as-header` (open). Found by models that tested earlier
programs and file inputs.

**Symptom.** `SELECT country_name FROM t` failed with `CORRUPT_INPUT`.

**Cause.** The header was judged by the values alone.

**Fix.** The sampler takes an ambiguous first row for a header, and `FileTable` refuses to scan until a name in the script has
resolved to one of its cells (`ColumnNameTracker`). Searching the script's text was rejected: a name of another table's column
could have dropped a row.

**Cost.** A script that uses `_c0` on such a file gets an unknown column instead of the advice to set `header`.

**Tests.** `FileInputTest`.

**Open.** `SELECT count(*)` over `alice,unknown` / `bob,31` gives one row too few, and over `100,200` / `10,20` one too many.
The first has the form of `name,age` / `bob,31`, and the second is also a file without a header, whose count is right. The script
names no column, so any rule that changes these results misreads or refuses the ordinary files. A script that does name a column of
the true reading fails. The only complete fix is to require `header` of every script that names no column. The test is
`firstRowThatResemblesTheOtherKindIsCounted`. A second model checked this argument and found no gap for one file. Treating `unknown`
as a missing value would cover one word of the first case, and not the second case.

**Several files.** That check found unused evidence: a numeric header starts every file, and was counted once per file. If all sampled
files have one first row and not one second row, a script must now set `header` or name a column such as `_c0`. Files of data that
all start with `0,0` pay for it with that refusal. A declared schema is not covered. The test is
`numericRowThatStartsEveryFileNeedsAColumnNameOrTheOption`.
