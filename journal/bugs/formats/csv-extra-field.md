# A CSV row with an extra field was read with shifted values

Scripts: `files-4-csv-extra-field-shifts-values`. Found by a model that tested file inputs.

**Symptom.** `2|Smith|John|Paris|` under four columns gave `city=John`. So did a file without a header that had gained a column.
Such a file also lost a last column of NULLs when its schema was inferred.

**Cause.** Each row could have any number of empty extra fields. Each file inferred a trailing delimiter from its first row, and
the extra field was not checked.

**Fix.** `TableRules` decides once per table whether rows end with a delimiter, from the first two rows; the new option
`trailing_delimiter` overrides it. Every row of every file must then have exactly that many fields. Without a header or a schema,
an empty last field is a column, as in Spark.

**Cost.** Planning opens each sampled file once more. A table of one row with a trailing delimiter needs the option. A table in
which every row has an extra field and a NULL last column has the bytes of one with trailing delimiters;
`trailing_delimiter=false` refuses it.

**Tests.** `CsvTableRuleTest.failsOnRowWithAnExtraField`, `failsOnFileWithoutHeaderThatHasAnotherColumnCount`,
`readsDelimiterAtTheEndOfEveryRow`, `keepsLastColumnOfNullsInAFileWithoutHeader`.
