# A blocked user function kept its slot after cancellation

Script: `stress-K10-blocked-function-keeps-slots`. A documented limit, reproduced by a model that ran stress tests.

- **Symptom.** After a cancellation all slots stayed taken, and `SELECT 1` failed with `NO_PROGRESS`.
- **Cause.** Cancellation only set a flag, because an interrupt closes file channels.
- **Fix.** `UserCodeWatchdog` interrupts a cancelled batch only while its stack is in a user function. After six interrupts it reports the batch as cancelled and frees the slot.
- **Cost.** An abandoned thread keeps its memory, and its core if it spins.
- **Test.** `BlockedFunctionTest`.
