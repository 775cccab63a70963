# `expire_snapshots` took milliseconds for seconds

Script: `lake-22`. Found by a model tester.

- **Symptom.** A cutoff in epoch milliseconds expired the whole history.
- **Cause.** Arguments were cast explicitly, which reads a number as seconds.
- **Fix.** A number is refused as a procedure's time, as in Spark. `TIMESTAMP AS OF` keeps Spark's seconds.
- **Cost.** None.
- **Test.** `MaintenanceTest.numberIsNoCutoff`.
