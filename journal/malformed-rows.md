# Malformed rows

One truncated log line failed a nightly job. The modes `PERMISSIVE` and `DROPMALFORMED` had to come with a count that is exact through faults.

## The count

| Option | Result |
| --- | --- |
| A batch metric | Metrics add up recomputed and rolled-back work, and a table that is scanned twice would count twice |
| One scan per table counts | Scans prune different partitions, some of them at run time, so no scan covers the others |
| A stage that only counts | Exact, but parses the table again |
| Counts by file in each batch's results | Chosen. The log has them, an attempt adds only the first accepted execution of a task, and a table's count is the sum over files of the largest count of any scan |

The leader holds one entry per file that has a malformed row, and charges it to the job's memory. It derives the maximum from that state before each commit, so a new leader enforces it too.

## Which rows

Spark converts only the columns that a query reads, so `count(*)` and `SELECT *` disagree under `DROPMALFORMED`. Two scans would then have different malformed rows, and no count could be exact. Every declared column is therefore converted.

For the same reason a sample decides nothing: formats of dates and numbers are not detected for declared columns, and a value that contradicts an inferred type still fails the job.

A record ends with its line. Otherwise a truncated quoted value takes the following rows with it, and a task cannot find its first row.

## JSON

Column builders cannot discard a partial row. Checking each line's syntax first would parse good lines twice, and copying the page at each error is quadratic. The reader instead moves the rows since the previous error to a second builder. Errors in these modes have no position, because finding one reads the file from its start.
