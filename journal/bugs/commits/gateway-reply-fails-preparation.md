# One gateway reply failed a finished job

Script: `record-8-one-gateway-reply-fails-finished-job`, found by a model that checked a record of clients under faults.

**Symptom.** A gateway's 200, 400 or 404 to the read before a commit failed the job with a wrong cause.

**Cause.** Only denials, outages and a missing table were repeated.

**Fix.** Any failed read of the table or namespace blocks the preparation, so a lasting error is reported 20 s later.

**Test.** `RestCommitTest.replyOfAGatewayOnlyBlocksAPreparation`.

A model that tested the core found that the check of a new table's name was left out (`core-5-gateway-reply-fails-table-creation`). Its requests now block the preparation too.
