# The outcome of a commit was guessed

Scripts: `commits-2-rest-404-after-lost-reply-destroys-table`, `commits-3-rest-refusal-while-first-post-is-in-flight`,
`commits-4-rest-any-2xx-reply-counts-as-committed`, `commits-12-applied-delete-judged-lost-destroys-table`,
`commits-K12-repeated-post-denied`, `commits-K9-denied-commit-never-ends`, `specs-2-rest-applied-commit-judged-lost`,
`specs-4-rest-view-name-hangs-commit`, `specs-7-rest-published-commit-reported-unchanged`,
`tables-4-rest-commit-applied-twice-after-expiry`, `tools-7-delayed-rest-replace-applies-after-rollback`.
Found by models that tested commits, tables, the Iceberg specifications and the operator's tools.

**Symptom.** Tables were destroyed, rows appended twice, a lost append confirmed, and some jobs never ended.

**Cause.** A commit had two outcomes. An HTTP status, a missing table, a missing record or missing data files selected one,
by different code in each catalog. Where neither was selected, the job waited without a limit.

**Fix.** `CommitAncestry` gives both catalogs one rule, from table metadata alone, with the third outcome "undecided". It also
finds a commit by its manifests, and reads those only of the current version. A rejection counts only if every copy of the
request got one and the table then lacks the commit. An undecided commit is repeated until a timeout. After a rejection it is
then revoked if possible: by a copy of the base version in a directory, or by a REST request that uses up its sequence number.
Otherwise the job ends with `OUTCOME_UNKNOWN`, and cleanup keeps its files until its sequence number is taken.

Catalogs skip the sequence number check for a snapshot without a parent, so a delayed request applied after a rollback. Such a
snapshot now names a parent that does not exist. An extra requirement on a tag would be cleaner, but not every catalog has tags.

**Cost.** A token that expires between preparation and publication, and then cannot read the table, gives `OUTCOME_UNKNOWN`
instead of `ACCESS_DENIED`: it cannot be told from `commits-K12`. A commit that creates its table cannot be revoked.
`EndedJob` has one more field in log version 3.

**Tests.** `RandomGatewayTest`, `RestCommitTest`, `RestoredStateContract` (`applied*`, `revokedIntentCannotApply`),
`JobLifecycleTest.anUndecidedCommitEndsTheJobAfterItsTimeout`, `CatalogTokenTest`.
