# Commits overtook earlier statements

Scripts: `script-1-fact-published-before-dimension-keys`, `script-2-count-behind-watermark-is-lost`, `script-3-read-of-own-table-is-ignored`,
`script-4-load-log-published-before-its-load`, `script-5-safe-staging-script-refused-as-cycle`. Found by a model that tested scripts. The rows without a script are leads of a model that read the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Facts were published before their dimension's generated keys (1), and a load log before its load (4). The release kept both in order | [The data flow rule](watermark-published-first.md#the-rule-that-replaced-these) protected a rerun of the same script, and reordered even scripts that write each table once | A statement that follows all statements on a table overtakes it only through a staging table that is still unpublished. Every prefix that shares no table with the rest is thus published first |
| A watermark was published before the count that it filters (2) | A count hid the conditions below it, and a value from a left or mark join did not depend on additions | The use `VALUE_CONDITION`. Its edges yield in a cycle, so they add no refusal |
| Emptying the staging table made a safe script a cycle (5) | Any interleaved table made every cycle an error | Between tables that do not interleave, only an edge that protects removed rows is binding |
| A move by `EXISTS`, `MERGE` or `IN ... AND` was a cycle, and `IN (SELECT id + 1 ...)` counted as a move | A move was recognized by the operator `IN` alone | Any deletion after a copy of whole rows is independent of the copy. Where all keys must be deleted, the compared columns must have the same names |
| Ordering n loads took O(n^4) steps | A graph search for each of n^2 edges | An incremental transitive closure |

- **Rejected.** Keeping the order of all tables that do not interleave with each other: `INSERT INTO s TABLE b; DELETE FROM b; INSERT INTO a TABLE s; DELETE FROM s` would publish `b` while its rows are in no table.
- **What the property test found.** A staging table must be unpublished up to the reader, or the reader overtakes a complete prefix. An edge must not yield if the reader's table encloses the other: 2 of 20,000 scripts lost rows.
- **Tests.** `CommitOrderTest`. Its generated scripts are now compared with an engine that commits each statement: a rerun must keep each row that the reruns after all prefixes keep, and each complete prefix must be published first.

## Open: a rerun of statements that are not repeatable

[A later fix](half-published-script.md) removed the ordinary causes of such a failure.

A swap through a third table, `UPDATE wm SET low = high` before the load, and script 3 lose or skip rows if the whole script is rerun after a prefix. Spark and the release do the same. Two such forms, a watermark written before its staged load and a staging table that is its own watermark, were reordered before this fix.

No order of commits fixes the swap `s = a; a = b; b = s`. Either `a` or `b` is published first, both then hold the same rows, and the rerun overwrites `s` without reading it.
The others have the shape of script 4, which needs the script's order. A new job cannot tell a rerun from the next run, and a directory has no transaction across tables.
A refusal would stop scripts that the release runs, and whose failure loses nothing: the remaining statements complete them. `CommitOrderTest.rerunCompletesAnInterruptedSwap` is the expected failure.
