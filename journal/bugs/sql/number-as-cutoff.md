# `expire_snapshots` took milliseconds for seconds

Script: `lake-22`. Found by a model tester.

- **Symptom.** A cutoff in epoch milliseconds expired the whole history.
- **Cause.** Arguments were cast explicitly, which reads a number as seconds.
- **Fix.** A number is refused as a procedure's time, as in Spark. `TIMESTAMP AS OF` keeps Spark's seconds. A string beyond the year 10000 is refused too, because a cast reads the month `'202701'` as a year.
- **Cost.** None.
- **Test.** `MaintenanceTest.numberIsNoCutoff`.
