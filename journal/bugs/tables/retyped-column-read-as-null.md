# A staged snapshot or a new branch read a retyped column as NULL

Scripts: `lake-20`, `known-R27`. Found by a model tester.

- **Cause:** `CREATE OR REPLACE` gives a column with another type or letter case a new id, and checked only the branches that existed.
- **Fix:** an operation cannot give a branch a snapshot whose column has since got another id or `NOT NULL`. The replacement also records the old id in `lineal.retyped-field.ID`, and a read refuses files that have it. The first version also recorded a `DROP COLUMN` before the replacement, and so refused a valid branch; seed 1185 of `RandomScriptTest` found that. Seed 2002 removed and retyped a column by two replacements, which failed at the commit with a false conflict; planning now asks for a `COMMIT`.
- **Rejected:** a requirement in the request. Each requirement of the REST protocol tests the UUID, a named reference, or an id of the schema, spec or order. A branch with an unknown name changes none of them, and takes no sequence number.
- **Why no later step helps:** the catalog has applied both requests by the time that the job can see the branch. The job could only undo its own visible commit, or delete the other engine's confirmed branch, and other engines read NULL until then.
- **Cost:** None.
- **Open:** In that race both commits succeed, and other engines read NULL in the branch. The values stay readable with `VERSION AS OF`.
- **Tests:** `ColumnIdentityTest.snapshotOfAReplacedDefinitionReachesNoBranch` and `branchWithTheFilesOfARetypedColumnIsRefused`.
