# `DROPMALFORMED` dropped the rows below a CSV header of another width

Found by a model tester, who compared readers with Spark 4.1.2. Each query omitted a column.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a declared schema, a file with fewer or more columns gave no row, and so did one that also stores its partition column | The header's width counted only without a schema | A row is valid with the table's or the header's number of fields |
| A truncated first row dropped the whole file | The first row decided the file's width | Each row is tested alone |
| A join of two projections lost the narrower file | Their shared scan read all columns, for which Spark too drops those rows | Each reader gets its own copy of such a scan, up to the planner's limit of copies |
| The header `,_c0,_c1` gave one column the values of another | A generated name was not checked for uniqueness | An error, as in Spark |

- **Not chosen.** Spark accepts any number of fields if a query omits a column. A truncated row would then count in `count(*)`, and the manual calls it malformed.
- A scan that cannot be copied has [its own fix](shared-scan-drops-rows-of-narrower-file.md).
- **Tests.** `ReaderTest` in `test_dataframes.py`.
- **Cost.** Two readers of one such DataFrame parse its files twice, as in Spark. It was not timed.
