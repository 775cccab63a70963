# A shared scan dropped the rows of a narrower CSV file

- **Found by** a model fixer. Without a schema it was a regression from 0.4.0.
- **Symptom.** Under `DROPMALFORMED`, two projections of one join, aggregation or random filter were joined. Spark 4.1.2 returned 3 rows for each, and Lineal 2. Release 0.4.0 returned 3 without a schema, and 2 with one.
- **Cause.** The shared scan read the columns of both readers, which were all columns. Such a scan [drops the rows below a header of another width](dropmalformed-drops-files-of-another-width.md).
- **Fix.** `CommonColumns` gives the scan the columns that all its readers use, and only those count.
- **Difference from Spark.** If one reader uses all columns and another does not, both get the row, because a shared DataFrame is evaluated once. Spark gives it only to the second.
- **Comparison.** Of 42 further queries, 40 have the rows of Spark, and 2 show that difference.
- **Rejected, untried.** A copy for each reader would repeat a volatile call.
- **Test.** `test_shared_scan_keeps_the_rows_that_each_reader_would` in `test_dataframes.py`.
- **Cost.** One more pruning pass for a query with such a scan, whose scans with different columns are no longer fused. Other queries list their nodes once more. Neither was timed.
