# window() of a TIMESTAMP_NTZ merges two hours at a clock change

Script: `sql-5-time-window-of-timestamp-ntz-uses-time-zone`. Found by a model that compared SQL with Spark.

- **Cause.** `TimeWindow` counted microseconds with `timestampdiff`, which casts to `TIMESTAMP` and so moves a time of the skipped hour. No generator of the
  comparison with Spark produced `window()`.
- **Fix.** It subtracts the local epoch. An overload of `timestampdiff` was rejected, since Spark's own function has that cast. No other rewrite calls it.
- **Cost.** None measured. **Test.** `SparkQueryTest.computesTimeWindowsAndRangeFramesAsSparkDoes` with the new `TimeRangeQueries`.
