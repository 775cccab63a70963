# One state of several tables

## Problem

No catalog loads two tables atomically, and a job loads its tables while it is planned. Release 0.4.0 looked for a transaction between two loads by its marker,
and [failed in four ways](bugs/commits/half-of-a-transaction-is-read.md).

## Options

| Option | Verdict |
| --- | --- |
| Keep markers longer, and compare sequence numbers | A fast-forward has no sequence number, and two jobs in a row have no common marker |
| A read lock in each table | A query would need write access, and a dead reader would block writers |
| Plan again until nothing changes during a planning | Never ends if a listing takes longer than the interval between transactions |
| Read all versions between two loads | A REST catalog does not serve them, and expiry empties them |
| **Load in rounds, and plan on fixed versions** | Built, in `LoadedVersions` |

If two rounds return the same versions, those were all current between the rounds. A transaction that was partly published at that instant is `PREPARED` in one table,
and still has its `PUBLISHED` marker in the other, because it has no outcome yet. The job then waits for it, and loads again.

The first planning loads lazily, and counts as the first round. A second planning gets its versions beforehand, so its duration no longer matters.

## Progress

Rounds take one or two round trips, and a commit about ten, so two equal rounds usually come at once. Two rules cover a reader whose loads are slower than commits:

- A table that is equal in the first and the last of several rounds was current throughout. One busy table can therefore come from any round between.
- After eight rounds, tables are compared by `lineal.last-transaction` and their `PREPARED` markers, which single commits and other engines do not change. Tables with one such key
  are at the same step of one transaction, whichever round has loaded them. The result has each transaction whole, but is no longer one instant. A writer of 0.4.0 does not set the property.

`LoadedVersionsTest` runs random transactions before every load, and `ConsistentReadTest` a real one during every load. What remains is a reader whose every round overlaps two independent streams of transactions: it fails after 5 minutes.

The second rule weakens no promise. Those of 0.4.0 cover one table (B15, T106), one transaction (T101, T102) and inputs that are pinned at the submit (C111), and 0.4.0 loaded its tables at different instants.
Every round follows the submit, so the result has each write that was confirmed before it, and the groups of a script with `COMMIT` set the property, so they keep their order. What a reader can miss is the order
of two separate jobs with one commit each, both concurrent with its submit. A strict instant would instead starve a slow reader of two busy tables. Write a parent and its children in one script if a job deletes orphans.

## Cost

Requests to an S3 warehouse, counted by `s3_proxy.py` for the second and third run of each statement:

| Statement | Until the submit returns, 0.4.0 | Now | Until the job ends, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| One-row `INSERT` | 5 | 5 | 29 to 30 | 29 |
| Query of one table | 6 | 6 | 7 | 7 |
| Query of two tables | 11 | 17 | 13 | 19 |
| `INSERT` from another table | 10 | 16 | 35 | 41 |

A job with two or more Iceberg tables thus sends three more requests per table, all at once; in a REST catalog it is one. Plain files are not loaded again, so the main job sends none.
If a table changes during the planning, the job is planned twice.
