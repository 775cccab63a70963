# A glob skipped S3 keys with an empty segment

Found by a model that read `FileLister` while it tested the connectors; there is no script.

- **Symptom.** `logs/**/*.csv` omitted `logs/day=1//a.csv`, which the directory `logs` includes.
- **Cause.** The lister skipped the empty segment, to avoid listing one directory for ever.
- **Fix.** It lists that prefix, and applies the same segment of the glob there.
- **Test.** `FileListerTest.keyWithAnEmptySegmentIsADataFile`.
