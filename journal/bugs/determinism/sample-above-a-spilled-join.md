# A sample above a spilled join was not repeatable

A model that wrote none of the code found it with new seeds of `RowSourceDifferentialTest` (770083).

- **Symptom.** In a deduplication above `WHERE visitor IN (SELECT ...)`, the stage that samples frequent keys was `DETERMINISTIC`, but had another fingerprint with less memory. Its recomputation could therefore fail the fingerprint check. No wrong row was seen.
- **Cause.** The sample chooses rows by position. A join that spills reorders them, and a sort by row id restores the order, but all ids of a sample were NULL.
- **Fix.** A sample numbers its rows, with the scan's index in a union.
- **Test.** `RowSourceDifferentialTest.sampleAboveASemiJoinIsRepeatable`.
