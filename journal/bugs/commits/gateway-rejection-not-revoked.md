# A commit that a gateway rejected was not revoked

Script: `record-1-rejected-commit-not-revoked-destroys-table`, found by a model that checked a record of clients under faults.

**Symptom.** A gateway answered 404 to a commit that it had also forwarded. Cleanup deleted the files, the commit arrived, and the table became unreadable. Commit ac5a70b3 passes the script.

**Cause.** Any 4xx counted as proof if the table lacked the commit at that moment.

**Fix.** Only a denial or the catalog's own error body is evidence. Otherwise the commit is revoked; if the gateway rejects that too, the outcome is unknown and the files stay. The error body [no longer counts](error-body-decides-commit.md).

**Test.** `RestCommitTest.rejectionByAGatewayRequiresARevocation`, which takes over the statuses 405, 413 and 422 from `rejectionCountsOnlyIfTheTableConfirmsIt`. Another model checked that move, and restored the case that it had lost: the gateway rejects reads too.
