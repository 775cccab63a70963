# Cleanup broke a table whose creation had applied twice

Found by a model that reviewed the [adoption of delayed commits](attempts-of-an-unknown-outcome.md), whose premise is that only one request of a transaction can apply.

- **Symptom.** A job's creation applied in a REST catalog without a reply, and another engine renamed the table. The job's next attempt, or a delayed one, created the name again. Cleanup deleted the first attempt's manifests, so the renamed table could not be read. This happened with and without the adoption.
- **Cause.** An update requires a table's UUID and sequence number, but a creation only a free name.
- **Fix.** Before cleanup deletes a manifest list of a new REST table, it reads the metadata files at the table's location. If one names that list, the job's files stay. Keeping the attempts of every creation would leave stray files after each fault, and a search of the catalog would have to load every table.
- **Second fix** (`known-R2`, by a model tester). A catalog that writes its metadata files elsewhere left no evidence. Each attempt now writes `sent-NAME` before the request that names the table, and deletes it once that is known to have had no effect. With two such objects, cleanup keeps the job's metadata files. This replaces the search, and costs one PUT per REST creation.
- **What remains.** Both tables share the job's data files.
- **Test.** `RestCommitTest.cleanupKeepsARenamedTableWhoseCreationHasAppliedTwice`.
