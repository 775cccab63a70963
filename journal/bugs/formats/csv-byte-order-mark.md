# A byte order mark became part of a CSV value

Scripts: `files-12-byte-order-mark-becomes-data`. Found by a model that tested file inputs.

**Symptom.** Concatenated exports had U+FEFF in their first values, and marked UTF-8 files were decoded as
`encoding=windows-1252`.

**Cause.** The mark was looked for only at offset 0, after transcoding.

**Fix.** The tokenizer skips a mark before any row. A mark that contradicts `encoding` is an error; letting it override the option
was rejected, because the user's option wins.

**Cost.** One comparison per row.

**Tests.** `CsvTableRuleTest.ignoresByteOrderMarksOfConcatenatedFiles`, `failsOnByteOrderMarkThatContradictsTheEncoding`.
