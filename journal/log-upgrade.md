# Upgrading the job log

**Problem.** Each plan class had to decode all earlier releases, and a log with many files could not be replayed at all.

**Decision.** Replay skips the batches of an earlier version and reads only an outline of its plans. A coordinator plans such jobs again before it
takes over, and logs a second submit under the same id, so cleanup also covers the first run's files.

The guess that the log has the request was wrong: it has the SQL, the settings and a digest. The tables and the warehouse are therefore taken from
the old plan's names and locations, and a candidate runs only if it has the logged digest. Other jobs fail with a named error. A job with a
consistency record is never planned again, because a restored log can lack its commit.

With `benchmarks/scale/upgrade.py`, 0.3.0 did not lead within 20 s on a log of 156 MB and a heap of 300 MiB. This version led after 8.4 s, on a loaded machine.
