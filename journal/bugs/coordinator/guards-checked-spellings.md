# A token's guards checked spellings, not real locations

- **Found by** a model tester (`operator-34`, and a lead on submission keys), and listed as limits (R46, R47, R52).
- **Symptom.** A `write` token set `write.data.path` with `ALTER TABLE`, and an admin's rows went there. Symbolic links, the files of a table and `WAREHOUSE/_lineal` were readable. Every token saw every job's literals and the input values in its error. A `write` token could take a reader's key by writing its prefix, and any token could fill 32 GiB of disk with stalled uploads.
- **Cause.** Only the text of a location was checked, as it entered the catalog, and of a write only its present data directory.
- **Fix.** `PermittedDirectories` compares resolved paths. It checks each table's directory when it is pinned, each plain file before its schema is inferred, and in the finished plan each data and delete file, the names in a catalog update, and each property that places files. A REST catalog is trusted for its table's location. Another token's job is shown redacted, and searched only in that form, because a search for text would confirm guesses. Temporary files of uploads are charged to their token.
- **Rejected.** A store that refuses other paths: cached manifests and footers bypass it, and resolving a transaction reads other tables' directories.
- **Limits.** Manifests that a table names elsewhere are still read for planning, so a metadata table can show their bounds. A token can still choose any pool unless its settings fix one.
- **Tests.** `NamedTokenTest`, `BodyBudgetTest`.
- **Cost.** One `lstat` per local input file at the listing and in the plan, for tokens without the admin role. Their first search of history reads each other token's job twice.
