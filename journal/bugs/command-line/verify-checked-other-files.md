# `verify` checked other files than it was given

Scripts: `operator-3-verify-of-a-backup-reads-the-original`, `commits-K25-verify-ignores-delete-files`, `tools-6-maintenance-ignores-snapshot-option`. Found by models that tested commits and the operator's tools.

- **Symptom.** It passed a backup without data files, a table without its delete file, and a damaged snapshot that the definition selected. A backup accepted writes, but depended on the original.
- **Cause.** Iceberg paths are absolute. The verifier listed only data manifests, and ignored the definition's options.
- **Fix.** `Relocation` maps paths to the directory in which the metadata was found, for scans and `verify` alike. A write to a copy is refused. Delete files are checked for their size. The option `snapshot` selects what is verified, and prevents expiry.
- **Cost.** A copy of only the metadata directory is no longer readable.
- **Test.** `TableMaintenanceTest`.
