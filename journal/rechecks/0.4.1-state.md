# Recheck of `QUALIFY`, cancellations before a restore, redaction and view announcements

A model that wrote none of these changes ran the programs as separate processes, on four cores of a loaded machine.

## Finds

| Bug | State |
| --- | --- |
| [A postponed item changed the ties of a later sort](../bugs/sql/postponed-cast-changes-later-ties.md) | Fixed |
| [Postponing every error made an ordinary `QUALIFY` up to four times slower](../bugs/sql/qualify-fails-on-rejected-rows.md), although Spark raises those errors too | Undone |

## Runs

| Run | Count | Result |
| --- | --- | --- |
| Generated `QUALIFY` queries beside Spark, before the undo | 372 | 257 equal, 17 refused here and 65 only there. 33 differed: Spark alone failed in 27, 4 have the documented NULL of `IN`, and 2 have ties |
| Queries with ties beside the commit before these changes | 722 | The first find. Three no longer failed, and one had another error |
| Ties after `QUALIFY` beside 0.4.0, without constant sort keys, whose order has changed on purpose | 1,072 | With both changes, 968 had the same rows and 103 the same error code. One differed under a `LIMIT` without an order. Before them, 38 more differed in a similar set |
| `SparkQueryTest`, `DifferentialTest` and `CallCountTest` from seed 846000, with 300 queries | 678 tests | One failed, for a last digit of `kurtosis` and three sketch aggregates. Lineal's results for those were the same before these changes |
| `explain` of `examples/attribution.sql` | | Unchanged |
| Cancellations after a backup on MinIO, then a restore of only the state | 19 jobs | No job ran whose cancellation had taken effect. A refused request and one whose leader was killed before the deletion left their jobs to succeed. Six jobs whose last transaction was decided completed it, with their views, drops and export |
| Latency of a cancellation | 15 requests | At most 0.1 s, and 2.0 to 2.2 s while the table hung, answered 503 or took 0.7 s per request |
| User functions with 20 kinds of argument | 280 calls | 264 as before. 14 overflows now succeed, and 2 overflow in the result instead |
| CSV values of 6 to 12 MB with characters of 2 to 4 bytes | 8 files | The right digests |
| Redacted CSV exports, each twice | 50 | The same files as before. Only the documented header of an empty export kept an option |
| Six concurrent redactions of a job | 15 jobs | All succeeded, and left no literal |
| A leader is paused or killed at each of five writes of a view's replacement on MinIO, while another cluster closes the cycle | 10 | No write skew, and the next job succeeded. A refused job left no announcement |
| `_lineal-views` on MinIO | | `SHOW TABLES` and `SHOW NAMESPACES` omit it, `DROP NAMESPACE` of a view's namespace works, a drop of the directory itself is refused, and a restore has all 33 objects |
| Spark's `hadoop` catalog, on a local directory | 8 statements | It reads and writes the tables, and lists `_lineal-views` as a namespace without tables |

The replacement of `cancelledOverwriteStaysCancelledWithoutItsCleanup` is as strict. The old test planted the marker after the cancellation, which only an unavailable table can now cause.
That case keeps the same assertion in `overwriteThatWasCancelledInAnOutageStaysCancelled`, and the other case is a real interruption of the cleanup. It fails if the leader deletes no marker.

## Not tried

Spark's `hadoop` catalog on MinIO, REST views, vended credentials during a cancellation, a failover to a standby during one, and long CSV values in a small heap beyond the author's test.
