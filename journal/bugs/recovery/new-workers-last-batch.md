# A replacement worker's last batch was no longer duplicated early

Part of a known bug, which a model found in the history of the tests. It has no script.

- **Symptom.** At a stage's end, idle slots waited the reaction time for a new worker that had reported no step.
- **Cause.** Commit `bbb5b929` replaced the rule for new workers with the CPU time per step, which needs a step.
- **Fix.** For 30 s after a process joins older workers, its batch gets a duplicate once it has exceeded the expected time without a step or a wait for a source. That needs an idle slot of an older worker, and no pending task.
- **Cost.** Some duplicates on idle slots. The gain, at most the reaction time per stage, was not measured on real processes.
- **Test.** `JobLifecycleTest.aReplacementWorkersLastBatchIsDuplicatedWithoutTheStragglerDelay`.
