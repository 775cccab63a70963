# After a writer with a fast clock, a table refused changes of its metadata

**Found by** a model tester, as a lead.

**How it showed.** A leader whose clock was 10 minutes ahead wrote a table. With a correct clock, `table expire` then failed with `CORRUPT_INPUT`, and `ALTER TABLE` and the snapshot procedures with `SQL_INVALID`. Queries worked.

**Cause.** Iceberg refuses metadata that is a minute older than its logs. Lineal's own changes reuse the last update's time, but these ran through Iceberg's API, which reads the process's clock.

**Fix.** If the table is over 55 s ahead, `TableChanges.applyUpdate` runs the update on a copy whose log entries have the time 0, and replays its changes on the table.

| Attempt | Result |
| --- | --- |
| A copy without logs | Iceberg's expiry threw `NoSuchElementException` |
| Discard the changes after each step of an alteration, as before | Nothing was replayed, so `ADD COLUMNS` changed nothing. They are now discarded once, at the end |

**Cost.** Such a table's metadata is serialized and parsed once more for each update. It was not timed.

**Test.** `FutureTableTest`, in a directory. A REST catalog was not tried.
