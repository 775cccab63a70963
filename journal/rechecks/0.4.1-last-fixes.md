# Recheck of the last fixes of release 0.4.1

A model tester who wrote none of these changes read them and ran them on real processes, with local stores, on 8 cores of a machine whose load average was 45 to 165. It found no bug.

| Change | Run | Result |
| --- | --- | --- |
| The backoff of a twice interrupted task | SIGKILL of 10 of 12 workers, 10 ms apart, during an aggregation; 2 runs | The job succeeded with all 1.5 billion rows counted, after 9 and 12 s |
| | A Python function that kills its worker, with 4 workers that are replaced | One task: `TASK_RETRY_LIMIT_EXCEEDED` after exactly 10 deaths. Four tasks: after 16, and after 18 with release 0.4.0. The next query ran |
| `NameClaims` | 771 jobs of 6 clients, each with an insert into one of two tables and a replacement of one or two views in random order; 228 cancellations | 288 succeeded with one row each. 361 conflicts and 122 cancelled jobs left no row. The longest job took 2.3 s |
| | 110 such jobs with keys, and 3 kills of the coordinator | 45 succeeded with one row each, and 65 conflicts left no row |
| Equal views | 9 pairs of overlapping jobs | Both jobs of the 2 equal pairs succeeded. Each pair that differed in a type, a literal's case, a column's name, case or comment, the view's comment or a property had one conflict, without rows |
| One definition of a view in an action | 48 actions (`observe`, `pivot`, `cache`, `saveAsTable`) beside 91 rounds of inserts and replacements of views | None failed. The 24 metrics that were compared agreed with their rows |
| History version 7 | 8 keyed jobs on release 0.4.0, then two starts of 0.4.1 on that state | All 8 kept their states. The 7 that had succeeded attached to their keys, the failed one ran again, and no row was added. Other SQL under a used key was refused. The state had records of versions 4 and 7 |
| Restores of pending jobs | 7 orders of restoring the state and the tables, with a REST catalog | All passed. These jobs create tables and a view, but do not rename or drop |
| The cache's fault test | 2 runs | Passed in 162 and 126 s; its program's timeout is 600 s |

The late round of the cache's fault test keeps every assertion of its predecessor, and the early round adds three faults. The barrier keeps each job running until its fault, so the reading found no race that a faster machine would expose.
It was not run on an idle machine or on 32 cores.

The resumed overwrite, the resumed expiry, the release of transit names, the catalog marker and the listing of a dropped table were read, and otherwise ran only in project tests: `NestedExportTest`, `ResumedExpiryTest`, `RestoredCatalogTest`,
`LocalListingTest` and `StoredFormatTest`, which with the fault test had 58 passes and 4 skips. `RestoredProgressTest`, which has the marker's test, was not run. The single query for the workers was only read and polled.

Not tried: S3, `NameClaims` with a REST catalog or a holder that exceeds its minute, an upgrade with pending jobs, and whether each new test fails without its fix.
