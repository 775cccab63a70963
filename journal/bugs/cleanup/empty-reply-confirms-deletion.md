# A gateway's empty reply confirmed a deletion

Script: `ledger-9-empty-gateway-reply-confirms-deletion`, found by a model that checked a record of clients under faults. Release `ac5a70b3` has the bug too.

- **Symptom.** `table expire` succeeded and left a data file that nothing named any more.
- **Cause.** The SDK reads an empty 200 as a result without errors.
- **Fix.** A reply without a request id must contain the result, or the request is repeated.
- **Test.** `S3ResponseTest.pageOfAGatewayDoesNotConfirmADeletion`.
