# A worker of a killed run creates the scratch directory again

Found by a model that ran `bin/fault-test --standalone` with 60 jobs; one left a stray file. It has no script.

A run was killed while its worker process started, and another run deleted its scratch directory. The worker then created its data
directory and lock file there, saw that its parent was gone, and halted. No later run deletes a scratch directory without a lock of its own.

The worker now closes before it halts, which deletes its directory. The two empty parent directories still stay.

Test: `StandaloneRunTest.workerOfARunThatWasKilledDuringItsStartLeavesNoFile`, which fails without the fix.
