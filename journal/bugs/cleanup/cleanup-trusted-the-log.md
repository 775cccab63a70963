# Cleanup deleted committed files on the word of the job log

Scripts: `operator-5-older-state-destroys-committed-table`, `commits-5-cleanup-deletes-files-during-restore`,
`commits-6-cleanup-deletes-renamed-table`, `tools-4-cleanup-deletes-data-of-table-moved-aside`.
Found by models that tested the operator's tools and the commit protocol.

**Symptom.** A restored `--state`, a table under restore, or a renamed or moved table whose name had a new table lost the
files of its current snapshot. The restored log's `INSERT` also appended twice.

**Cause.** Cleanup deleted whatever the log's commits did not name. Without a consistency record it asked whichever table had
the name. Preparation ignored snapshots with the job's own id.

**Fix.** The log can only make cleanup keep a file. For any other file `JobCleaner` loads the table, requires the UUID and
sequence number of the job's commits (or of its submit), and keeps what the snapshots since the submit reach. A job that finds
its own snapshot adopts it (`CommitAdoption`). It refuses a further commit with nondeterministic ancestors, which could mix
attempts. Reading the code showed a second loss: a restored log repeats execution ids, so its workers could overwrite committed
data files. File names now have a random part.

**Rejected.** Proving identity by a snapshot id needs no format change, but leaks files whenever that snapshot has expired.
Reading every later snapshot in every pass is quadratic for concurrent appends, so a pass with only leftover manifests reads
the job's own snapshots, and a pass with no leftover does not load the table.

**Cost.** `TableCommit` has three more fields in log version 3. Unused files stay if the table is dropped or moved before
cleanup. A restored log still repeats a commit of which expiry and compaction have left no trace.

**Tests.** `RestoredStateContract` (`cleanupKeepsACommitThatTheLogLacks`, `jobAdoptsEachCommitThatItsLogLacks`),
`DirectoryCommitTest.cleanupKeeps*`, `RestCommitTest.cleanupKeepsARenamedTableWhoseNameHasANewOne`, `DataFileWriterTest`.
