# A speculative DISTINCT caused a false data error

Found by a model that read the scheduler's check ([independent check](../../independent-check.md)). No release has the bug.

- **Symptom.** `6 DIV (count(*) - 1)` over two clicks that differ only in their URL failed the job with `DIVIDE_BY_ZERO`.
- **Cause.** The first attempt had merged the clicks. Only the last stage could refute that, and the error came before it.
- **Fix.** A data error or a user function's exception in a consumer of a speculative attempt restarts the stages with all columns. The second error fails the job.
- **Cost.** A true error in such a stage is reported after two first scans instead of one.
- **Tests.** `DistinctSpeculationTest.dataErrorOfARefutedAttemptDoesNotFailTheJob` and `dataErrorThatRecursWithAllColumnsFailsTheJob`.
