# One worker without Python restarts all stages

Found by a model tester (`review-8`). The first `USER_FUNCTION_FAILED` after a speculative `DISTINCT` restarted the stages, and disabled speculation for the table.

**Cause.** The restart preceded the check for a quorum, although one worker's environment can cause that error.

**Fix.** The restart replaces the job's failure, at the quorum. A function that does fail on the wrong rows now fails on up to five workers first.

Test: `FunctionFailureTest`.
