# Recheck of write skew, REST renames and recorded histories

By a model tester, on real processes and 4 cores of a machine with a load of up to 260. The runs used the build before the last fixes of exports, views and expired upstream writers.

## Found

| Find | State |
| --- | --- |
| [A temporary file stayed in the archive](../bugs/cleanup/temporary-file-stayed-in-the-archive.md). The harness accepted it, and a run of 19 jobs with `--transfers` had written no announcement | Fixed. A run with 16 transfers and 8 faults then archived 16, without a violation |
| `INSERT; ADD COLUMN; COMMIT; CREATE TAG` is refused with "add COMMIT before ALTER TABLE", although the tag's statement follows one | The message now names the statement |
| [A late copy of a reservation blocks a name](../bugs/commits/copy-of-a-reservation-blocks-a-name.md) | Open |
| 2 of 262 inserts beside continuous renames ended with `OUTCOME_UNKNOWN` | Within [the recorded limits](../bugs/commits/insert-beside-a-swap-had-an-unknown-outcome.md), probably; the cause was not traced |

## Held

| Subject | Runs | Result |
| --- | --- | --- |
| Recorded histories under faults, on two clusters | REST: 402 jobs, 24 faults. MinIO: 122 jobs, 23 faults. Directory: 354 jobs, 16 faults | No violation by the product. The checker rejected 8 of 8 damaged records. In the MinIO run, a SIGKILL of unknown origin ended the tester's gateway. An earlier MinIO run was void, because its reader did not know the new namespace format |
| Jobs that read each other's targets, on two clusters beside an expiry to one snapshot each second | 459 jobs on a directory, MinIO and REST; the last with failovers and a faulty gateway | 107 conflicts, and no committed cycle of up to 4 jobs. With snapshot isolation the checker found 117 in 119 jobs |
| The same without a cycle | 223 jobs whose tables form cycles but whose partitions do not; 70 on MinIO with failovers and a faulty gateway | No conflict. The slowest took 10 s |
| Random scripts that do not overlap, with renames or a delayed archiving | 215 jobs | No conflict |
| Swaps and rebuilds beside inserts and readers, with up to 20% of the writes repeated, delayed or unanswered, and 8 failovers | 907 jobs, of which 153 were successful renames | No row was lost or repeated, no reader conflicted, and no reservation stayed |
| Scripts of 0.4.0 with tags, columns and renames | 34 sequences on both builds | Only two are newly refused, both as `maintenance.md` says |
| An input that hangs, or answers 503 or 403, during a commit | 9 other commits to its target | Each took at most 3.4 s, and the waiting job then succeeded |
| A reader whose writes get 403, beside a killed transaction | 18 positions, twice | Never half of a transaction. Its query of a decided, unfinished one fails with `STORE_UNAVAILABLE`, after up to 76 s for two queries |

Each commit of a job that reads another table left one archived object, and each rename one placeholder, as the manual says.

Not tried: large archives, the expiry of placeholders after an hour, skewed clocks, other REST catalogs, and standalone runs under load.
