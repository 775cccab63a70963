# Cleanup deleted the files of tables that share a data directory

Scripts: `core-3-cleanup-deletes-outputs-that-share-a-linked-data-directory`, `core-14-cleanup-deletes-manifests-of-renamed-table-with-same-location`, `recheck-86-cleanup-deletes-manifests-of-renamed-table-on-s3`, `recheck-87-new-table-beside-its-renamed-predecessor-gives-unknown-outcome`. Found by models that tested the core and the first fix.

- **Symptom.** A job wrote two tables whose data directories were one, through a link. Its cleanup deleted the committed files of both. So it did with the manifests of two REST tables at one location.
- **Cause.** Cleanup grouped tables by the text of the path, and each group kept only its own files.
- **Fix.** A file is also judged by every other table of the job in whose directories its name exists. That covers links and mounts.
- **Cost.** A few `stat` calls per unused file and table.
- **Test.** `DirectoryCommitTest.cleanupKeepsTablesThatShareADataDirectoryUnderTwoPaths`, `RestCommitTest.cleanupKeepsTwoTablesThatShareALocationInAnObjectStore`.
