# A cast timestamp was compared differently from Spark at a clock change

Script: `sql-K31-cast-filter-at-clock-change`. Found by a model that compared queries with Spark.

- **Symptom.** `CAST(t AS TIMESTAMP_NTZ) <= '01:30'` on the day of the repeated hour kept a row that Spark drops. The opposite cast differed after the skipped hour.
- **Cause.** Spark's optimizer casts the constant instead of the column, although the cast does not keep the order there.
- **Fix.** `ClockChanges` finds the constants for which the two forms can disagree. A local time of the repeated hour denotes two instants, and is refused;
  `>=` and `<` with the start of that hour agree, so hourly jobs run. After the skipped hour the analyzer compares local times as Spark does, which
  affects only times that do not exist. That cast is implicit, so a refusal would stop `local_time >= current_timestamp()` once a year.
- **Rejected.** Spark's rewrite in the optimizer: an archive and a `DELETE` with one condition could select different rows, depending on which plan moves the filter to the cast. What only the optimizer finds is refused.
- **Cost.** The refusal. **Test.** `SparkQueryTest.comparesCastTimestampsAsSparkDoesOrRefuses`.

A model that tested this fix showed that it refused a filter on a table that the script had written with such a cast (`recheck-66-filter-on-written-table-refused-at-clock-change`),
because the optimizer moves the filter into the plan of the write. `CastComparisons` now finds, before any rewrite, the constants that meet a cast without passing a written table,
and the optimizer refuses only those. Test: `ClockChangeTest`.

A lead said that `CastComparisons` matches constants by value across the script. It does: a filter on a written table passed alone, and was refused beside
a statement that compares the same constant with a cast below a `LIMIT`. The set only enables a refusal, so no row changes, and the docs refuse that second statement itself.
Hiding each written timestamp behind a cast to its own type would be exact, but was not built, because it would hinder pruning in every script.
