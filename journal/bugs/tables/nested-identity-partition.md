# A nested partition field that a file lacks was NULL

Script: `reports-3-nested-identity-partition`. Found by a model that tried the bug reports of other engines.

- **Symptom.** `s.c` was NULL instead of its partition's value.
- **Cause.** Only top-level columns were matched with partition fields.
- **Fix.** The plan names each file's nested partition fields that are not NULL, and the reader fails with `TABLE_UNSUPPORTED` if the file lacks one. No known writer omits such a field, so the value is not supplied.
- **Cost.** One more entry per file in the plans of such tables.
- **Test.** `MissingFieldTest`.
