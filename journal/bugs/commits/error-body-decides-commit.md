# An error body decided a commit

No script: a model found it by reading, and tests with Iceberg's reference server behind a proxy reproduced it.

**Symptom.** A gateway rejected a commit that it had also forwarded, with a JSON body that has `error.message`. The job reported "changed nothing", so cleanup could delete the files of a commit in flight.
After such a 409, a commit that had applied and expired was prepared again. One whose requirement had failed counted as impossible, but applied after a rollback.

**Cause.** That body counted as the catalog's own rejection. Many gateways use this form, and the catalog's own body may answer a second copy that the gateway sent.

**Fix.** No error body is evidence. A rejected commit is repeated for 20 s and then revoked. One whose requirement fails while its sequence number is free is revoked at once.
A view's name is refused only if the catalog returns that view. The fault harness, the simulator and `RandomGatewayTest` now also deliver requests after a 4xx reply.

**Rejected.** Requiring the complete error model of the specification: a gateway that repeats a POST returns exactly that.

**Cost.** A real refusal takes 20 s. If the commit creates its table, or the catalog also refuses the revocation, the job ends with `OUTCOME_UNKNOWN` and the catalog's message, and its files stay.
So does a job whose table is replaced, or overwritten and expired, between its preparation and its request.

**Still believed.** 401, 403 or 419 to every copy, if the table then lacks the commit. The docs have always promised `ACCESS_DENIED` and deletion there, and the revocation would be denied too.

**Tests.** `RestCommitTest`: `errorBodyDoesNotDecideAForwardedCommit`, `conflictReplyDoesNotDecideACommitThatHasExpired`, `commitWithAFailedRequirementCannotApplyOnceThatHoldsAgain`.
`refusedCreationLeavesNoFile` asserted the bug with an injected 400, and now uses a view.

## A rejected creation

A model that compared the docs with release `ac5a70b3` listed that cost as a regression.

**Fix, in part.** The preparation sends the schema, partitioning and properties as a staged creation, which creates nothing even if it arrives late.
A catalog that refuses the definition, the name or all writes does so before a commit exists, so the job fails with its message and leaves no file.
It costs one request per new table. Test: `RestCommitTest.definitionThatTheCatalogRejectsFailsBeforeItsCommitIsSent`.

**Open:** a rejection of only the commit. Its one requirement is that the name is free, so only a table or view of that name makes a delayed copy impossible. Rejected by reasoning:

| Option | Why not |
| --- | --- |
| Take the name with an empty table, before or after the commit | Readers see a table that no job completed, and `CREATE TABLE` cannot be repeated. Dropping it lets the delayed copy apply |
| Create the table under another name, and rename it | It needs the permissions to rename and drop, and other clients list the temporary table |
