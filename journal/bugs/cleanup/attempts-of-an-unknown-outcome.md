# The attempts of a commit with an unknown outcome stayed

`CommitFaultHarnessTest` found 133 stray metadata files. A gateway had delayed a job's first commit request and refused 30 further ones, so the job ended with `OUTCOME_UNKNOWN`, and cleanup kept the files of all attempts.
The delayed request then applied. Only a later job on that table would have written the outcome; by the code, the run can have had none.

Cleanup now loads the table of an undecided update. If the table has the transaction's commit, no other request can apply, and cleanup treats the update as committed.

The first fix accepted any commit of the transaction. A review renamed two of its new tables so that one took the other's name, and cleanup deleted the data of the displaced table. The marker must therefore name the target and the table's UUID.

Test: `TransactionContract.cleanupDeletesTheOtherAttemptsOnceADelayedRequestHasApplied`.
