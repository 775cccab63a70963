# `ROWS 1 FOLLOWING` is ignored

Script: `connectors-2-following-frame-is-ignored`. Found by a model that tested the connectors.

- **Symptom.** The window got the default frame, and so a running total.
- **Cause.** Calcite moves a single `FOLLOWING` bound to the end of the frame, and a missing start was taken for a missing frame.
- **Fix.** The parser completes the short form with `CURRENT ROW`. It is then refused like its long form, which the standard forbids.
- **Cost.** None. **Test.** `RefusalTest`.
