# A name in another letter case made a second table

Scripts: `tables-2-letter-case-creates-second-table`, `specs-5-rest-table-name-case`. Found by models that tested tables and specifications.

- **Symptom.** `INSERT INTO ORDERS` created a table beside `orders` in a REST catalog. One script created the namespaces `sales` and `Sales`.
- **Cause.** The REST URL had the name as typed, and directories were matched one level at a time, among existing ones only.
- **Fix.** After a 404, `RestNames` lists the namespaces and tables. Directories are matched by the whole path, including those that the job will create. The commit of a new table resolves its name again.
- **Rejected.** Creating every table in lower case would move the directories that existing programs read.
- **Concurrent creations.** A publication writes [the copy of its record](../commits/sent-commit-left-no-evidence.md), and then looks for a table or a copy under another spelling, so one of two sees the other. It withdraws and tries again. One leader also queues both spellings together.
- **In a REST catalog** a dropped table's copy looks like one in flight, so a creation also writes `_pending-creation`, which its cleanup deletes. It then looks for such a marker in the sibling directories with its name, at the cost of one write and two listings (`RestCommitTest.creationWaitsForAnOpenOneInAnotherLetterCase`).
- **Open.** A request that arrives after its job has ended with `OUTCOME_UNKNOWN` can still make a second table (`RestCommitTest.delayedCreationDoesNotApplyAfterOneInAnotherLetterCase`). No requirement covers another name. Keeping the marker was rejected: a catalog that refuses `T` would then block `t` for good. Markers are not found if the catalog chooses unrelated locations or listing is denied.
- **Why the protocol has no fix.** Every requirement of a commit is checked against the one table in its URL, so the catalog applies the creations of `T` and `t` independently. A check before sending cannot stop a request in flight, and a check afterwards could only drop a table that a reader or writer may already use. The two requests must therefore share an identifier. A lock in a namespace property or a third table does not fence a delayed request. Creating `t` and renaming it to `T` frees `t` again. Only creating every table in lower case works, and that breaks the documented spelling, by which other clients of a case-sensitive catalog find the table.
- **A table against a namespace.** `sales` was created although a concurrent job had just created `Sales.daily`, because the check looked only for a table at `Sales`. It now also looks below it.
- **Cost.** One more catalog request per table, and a listing if it is missing. A token that cannot list gets exact names.
- **Test.** `TableLocationTest`, `CommitContract` and `DirectoryCommitTest` (`*LetterCase*`).
