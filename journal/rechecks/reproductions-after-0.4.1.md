# The reproductions of earlier bugs, after release 0.4.1

They shared one machine of 32 cores with other tests, at load averages of 80 to 250. None showed its bug again.

| Scripts | Commit | Pass unchanged at the first run |
| --- | --- | --- |
| The 168 of 0.4.0's bugs | `df3f4214` | 168 |
| The 159 of earlier bugs | `df3f4214` | 151. Eight fail in their set-up, six of them as on 0.4.1 |
| The 9 of 0.4.1's bugs in write skew, namespaces, types, imported files and unchecked stores | `df3f4214` | 8. One fails in its set-up |
| 43 of the above on plans, readers and seeded draws, again | `09cf559f` | 43 |

| Script | Cause | Result |
| --- | --- | --- |
| `commits-12` | No worker was registered within 90 s of a cluster's start. The cause is unknown, because the script deletes its logs | Three further runs pass |
| `operator-13` | `generate` wrote no file within 60 s. The cause is unknown, for the same reason | A further run passes, and 101 runs of its set-up wrote a file |
| `reports-28` | The job is now refused, and the script takes the `CLOSE` of its cleanup for a decision | A port that also checks the rows after a refusal passes. It shows the bug on 0.4.1 |
| `commits-1`, `commits-K1` | As on 0.4.1: they wait for a log entry that no longer exists | Ports that wait for `CommitStarted` pass |
| `operator-1` | As on 0.4.1: it waits for a probe file that no longer exists | A port that waits for the run's second log entry passes |
| `tables-10` | As on 0.4.1: the store refuses the delayed PUT with 412 | A port that accepts this reply passes |
| `clients-18` | As on 0.4.1: the header of its CSV files is ambiguous | A port with `header=true` passes |
| `commits-11` | It needs Hadoop's S3 connector | Not run |

`operator-5` passes unchanged, but its restored jobs now wait for `lineal mismatch accept`. A port that accepts the mismatch passes too, and its jobs succeed.

Both unexplained failures were at a cluster's start. The scripts choose a free port seconds before they bind it, so another process may have taken it. Nothing confirms that.
