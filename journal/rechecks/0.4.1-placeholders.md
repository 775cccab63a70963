# Recheck of placeholders and reserved names

By a model tester who wrote none of the changes, on `d0dd79a9` and then with its fixes, on 4 cores of a heavily loaded machine. It found no wrong row and no lost table. Its finds:

- [Drops and renames needed working views](../bugs/commits/tables-needed-working-views.md)
- [A reservation outlasted its swap](../bugs/commits/reservation-outlasted-its-swap.md)
- [A user's view was taken for a placeholder](../bugs/commits/view-was-taken-for-a-placeholder.md)
- [An interrupted swap of views left a copy](../bugs/commits/swap-of-views-left-a-copy.md)

## What ran

| Area | Runs | Result |
| --- | --- | --- |
| Spark and PyIceberg after a drop | 4 namespaces | Both list the placeholder and cannot drop the namespace, Spark not even with `CASCADE`. Now a known issue |
| Nightly swaps, drops, and dbt's renames of tables and views | 30 rounds, 360 jobs | Right rows in Spark and PyIceberg. Lineal listed none of the 285 placeholders, and dropped their namespace |
| A swap, interrupted at each of its 11 requests | 11 cancellations, 11 kills of the leader | All completed, and left no reservation |
| A standalone swap, killed | 5 with a later `INSERT` | The next run completed the swap first |
| Refused requests | 17 rules with 8 statements each, beside 0.4.0 | The first two finds. A token that may create but not drop views cannot drop the namespace after a table, and conversely |
| Backup, and a restore beside placeholders | 1, on a JDBC catalog | Right |
| One lost or late request at each position of 13 DDL scripts | 1,018 cases | 2 showed the last find |

Only a later drop or rename in its namespace deletes an expired placeholder, in a cluster or a standalone run. So the last ones of a namespace stay.
Not tried: expiry after a real hour, S3, other catalogs, dbt itself.

## Costs

Medians of 25 alternating runs after 20 others, with the quartiles, through a local gateway. The load average was about 100.

| Statement | 0.4.0 | Now |
| --- | --- | --- |
| `DROP TABLE` | 184 ms (149 to 202), 12 requests | 216 ms (177 to 264), 17 requests |
| `CREATE TABLE AS` of one row | 274 ms (233 to 313), 23 requests | 266 ms (235 to 317), 25 requests |

## Changed tests

| Test | Verdict |
| --- | --- |
| `CatalogUpdateFaultTest` | As strict as before, but it skipped the 4 creations of reservations and placeholder tables. It now fails each of 26 requests. Its exact counts are measured |
| `DroppedDirectoryTest` | Stricter, by reading: the restore writes all files and reads the rows |
| `RestCommitTest.hideTable` | No longer covered a rename within the namespace. A new test does; an applied commit there still has an unknown outcome |
| The simulator's two checks of fallbacks | `FallbackCheckTest` gives each a wrong input, and both fail on it |
