# A declared CSV column below an empty header name was read as NULL

Script: `recheck-32-unnamed-last-csv-column-reads-null`. Found by a model that tested [the matching of declared columns](csv-declared-columns.md).

- **Symptom.** Under the header `id,name,` the third declared column was NULL, although the rows had values.
- **Cause.** The unnamed field counted as a trailing delimiter, and nothing checked that it was empty.
- **Fix.** It is the last declared column if the header is otherwise the declared one. In any other header that lacks a declared name, it must be empty.
- **Cost.** None.
- **Test.** `CsvTableRuleTest.readsOrRefusesValuesBelowAnUnnamedLastHeaderField`.
