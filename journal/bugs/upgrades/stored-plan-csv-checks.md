# A job pending across an upgrade lost its CSV checks

Scripts: `tools-2-upgrade-drops-csv-checks-of-pending-job`. Found by a model that tested the operator's tools.

**Symptom.** A job that 0.2.0 had planned dropped a row as a header, and guessed the order of day and month.

**Cause.** Plans store the sampler's findings as options, and two of their names were no longer read.

**Fix.** `ReadOptions` reads both. The options that this release adds are optional in a plan: without them, each file is judged by
the same rule alone.

**Cost.** None.

**Tests.** `TextInferenceTest.keepsTheHeaderCheckOfAStoredPlan`, `keepsTheDateOrderCheckOfAStoredPlan`.
