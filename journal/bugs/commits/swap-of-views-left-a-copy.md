# An interrupted swap of views left a copy

Found by a model tester.

- **Symptom.** A request of the drop of `v_before_swap` was lost. The job succeeded with the right views, but that copy stayed as `_lineal_JOB_N`, which Lineal does not list.
- **Cause.** The repetition looked for the job's own view only under its name, which it had left.
- **Fix.** It also looks under the change's intermediate name.
- **Test.** `ReusedNameTest.repeatedSwapOfViewsDeletesItsCopy`.
