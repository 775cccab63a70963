# A name in another letter case made a second table

Scripts: `tables-2-letter-case-creates-second-table`, `specs-5-rest-table-name-case`. Found by models that tested tables and specifications.

- **Symptom.** `INSERT INTO ORDERS` created a table beside `orders` in a REST catalog. One script created the namespaces `sales` and `Sales`.
- **Cause.** The REST URL had the name as typed, and directories were matched one level at a time, among existing ones only.
- **Fix.** After a 404, `RestNames` lists the namespaces and tables. Directories are matched by the whole path, including those that the job will create. The commit of a new table resolves its name again.
- **Rejected.** Creating every table in lower case would move the directories that existing programs read.
- **Remaining.** Two spellings are two keys, so two first commits that both prepare before either publishes still make two tables. Excluding that needs a shared key for the folded name, which a REST catalog lacks.
- **Cost.** One more catalog request per table, and a listing if it is missing. A token that cannot list gets exact names.
- **Test.** `TableLocationTest`, `CommitContract.nameInAnotherLetterCaseIsTheSameTable`.
