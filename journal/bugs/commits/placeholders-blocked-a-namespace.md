# Placeholders kept other engines from dropping a namespace

Found by a model tester, in [a change](copy-of-an-answered-rename-moved-a-later-table.md) after release 0.4.0.

- **Symptom.** After any drop or rename, Spark and PyIceberg listed the view `_lineal_JOB_N`, and could not drop the emptied namespace. A token that may not drop views could not either, nor one that may not drop tables after `DROP VIEW`.
- **Cause.** Every answered rename left a placeholder, and only a later drop or rename deleted it, after an hour.
- **Fix.** A copy of the rename is harmless while its source name is free. So `NameTombstones` only writes a property of the namespace, and whoever reuses the name creates the placeholder first. A deletion of a name that never exists shows whether the token could remove it again. The last drop in a namespace deletes the placeholders, because the properties can restore them. `PlaceholderSweeper` deletes both when they expire, now after 10 minutes, which is 20 times Lineal's request timeout.
- **Tests.** `PlaceholderTest`, `PlaceholderSweeperTest`, `RefusedEndpointTest`, and the unchanged `ReusedNameTest.copiesOfAnsweredRequestsKeepALaterObject`.

## Options

No option gives both a clean catalog and a complete fence, by [the earlier argument](copy-of-an-answered-rename-moved-a-later-table.md#no-fix-leaves-the-catalog-clean). Only the last was built.

| Option | Verdict |
| --- | --- |
| No placeholder if each request was sent once and answered | That is 0.4.0, with its loss after every swap |
| A transit namespace that is never used again | Copies of its creation and of the rename, in their order, defeat it |
| Transit names and placeholders in one permanent namespace | A complete fence, but every drop would add a top-level namespace, and move the table out of the grants of its own. A token for one namespace could not use it |
| `Idempotency-Key` | Optional for a catalog |
| Placeholders as before, deleted by the leader | A plain drop still blocks the namespace for a while, and for good after a standalone run |
| Record the freed name in `--state` | Other clusters and standalone runs would not see it |
| **Record it in a property of the namespace** | Every Lineal process sees it, and it blocks nothing |

## What remains

Both are known issues.

- Another engine that reuses the name creates no placeholder, so a second copy can move its table, as in 0.4.0. The earlier change fenced that. An unanswered request is still fenced for all engines.
- After a swap, or another reuse within the 10 minutes, the placeholder blocks another engine's `DROP NAMESPACE` until it is deleted. A leader keeps its sweeps in memory, so a standalone run and a failover leave them to the next drop or rename.

Other engines show the properties. If the namespace accepts none, the placeholder is created at once, as before.

## Checks and costs

Spark 4.1.4 and PyIceberg listed no placeholder, and dropped the namespace, after drops, after a rename, and after a swap whose table Lineal then dropped. After a swap alone both were refused. PyIceberg then succeeded after the leader's sweep, 620 s later.
Only Iceberg's reference server was tested.

Medians of 25 alternating runs after 10 others, with the quartiles, each in a new namespace. Each cluster had one coordinator and one worker behind a local gateway, on 4 cores at a load average of 60 to 80. The requests include those for `USE` and for planning.

| Statement | 0.4.0 | Now |
| --- | --- | --- |
| `DROP TABLE`, the first in its namespace | 85 ms (80 to 99), 14 requests | 98 ms (90 to 114), 19 requests |
| A later `DROP TABLE` | 84 ms (75 to 98), 14 requests | 107 ms (95 to 118), 21 requests |
| `RENAME TO` | 71 ms (62 to 77), 21 requests | 90 ms (84 to 105), 30 requests |
| `DROP TABLE t; ALTER TABLE t_new RENAME TO t` | 115 ms (101 to 127), 27 requests | 171 ms (154 to 190), 55 requests |
| `CREATE TABLE AS` of one row | 123 ms (110 to 138), 24 requests | 129 ms (119 to 143), 28 requests |

## Changed tests

| Test | Change |
| --- | --- |
| `CatalogUpdateFaultTest` | Also fails the requests for properties: 35 positions instead of 26. Its exact counts were measured again |
| `copyThatPrecedesThePlaceholderIsUndone` | Sends its copy before the property, since that drop no longer creates a placeholder by itself |
| `singleFailureDoesNotOmitThePlaceholder` | Sends copies after a swap, instead of expecting a blocked namespace |
| `laterChangeDeletesOnlyExpiredPlaceholders` | Takes its placeholder from a swap, and also checks the property |
