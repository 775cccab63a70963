# A blocked user function kept its slot after cancellation

Script: `stress-K10-blocked-function-keeps-slots`. A documented limit, reproduced by a model that ran stress tests.

- **Symptom.** After a cancellation all slots stayed taken, and `SELECT 1` failed with `NO_PROGRESS`.
- **Cause.** Cancellation only set a flag, because an interrupt closes file channels.
- **Fix.** `UserCodeWatchdog` interrupts a cancelled batch only while its stack is in a user function. After six interrupts it reports the batch as cancelled and frees the slot.
- **Cost.** An abandoned thread keeps its memory, and its core if it spins.
- **Test.** `BlockedFunctionTest`.
- **Follow-up.** `recheck-41-interrupt-breaks-user-function-class`, found by a model that tested this fix: interrupting a cancelled duplicate broke a class initializer for the job's other batches, which gave wrong rows.
  The interrupt now waits for the job's end; the slot is still freed after 3 s. Test: `UserCodeWatchdogTest`.
