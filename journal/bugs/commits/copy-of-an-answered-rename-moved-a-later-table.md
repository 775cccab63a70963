# A second copy of an answered rename moved a later table

Found by a model tester.

- **Symptom.** A gateway sent the first request of `DROP TABLE t; ALTER TABLE t_new RENAME TO t` twice. The second copy arrived after the job, and moved the new `t` to `_lineal_JOB_0`. The next `INSERT` created another `t`, with 1 row instead of 101. With a copy of the `DELETE` too, the table left the catalog. `DROP VIEW` and plain renames had the same bug.
- **Cause.** The intermediate name got a placeholder only after an unanswered request. A reply says nothing about other copies.
- **Fix.** After an answered rename it gets one too, of the other kind: a view after a table, and a table after a view. They share names but no endpoint, so no copy of the job's own requests can remove it. It expires after an hour, and a later change in the namespace deletes it. [A later change](placeholders-blocked-a-namespace.md) creates it only when the name is reused.
- **Test.** `ReusedNameTest` sends copies of all requests of five scripts, forwards and backwards, after the name was reused.

## No fix leaves the catalog clean

A drop or rename has only names, and no requirement. Suppose that a job drops `t` and leaves nothing behind, and that a later job creates `t`. The catalog then has the same names as before the first job. Copies of that job's requests, in their order, therefore succeed as the originals did, and drop the later table. So a fence is an object that outlasts the job, and it holds for as long as that object exists.

| Option, by reasoning only | Result |
| --- | --- |
| A table as the placeholder of a table | The copy of the `DELETE` removes it, and the copy of the second rename moves it |
| An intermediate namespace that the job drops | Clean, but by the argument above, copies of three requests defeat it. Needs the permission to create namespaces |
| A later job detects the displaced table and renames it back | Too late after a copy of the `DELETE`. Other engines see no table meanwhile, and a query would have to write |
| Placeholders that never expire | One object for every drop, forever |

## Costs and limits

- Each drop or rename adds two listings, the load of the oldest placeholders, and one creation. The time was not measured.
- Other engines list the placeholders, and cannot drop the namespace before them. Lineal lists no view with an intermediate name. `SHOW TABLES` loads each table that has one.
- There is no fence after the placeholder's deletion, or if the catalog or the token allows none. Copies of both requests of a creation still restore a dropped object: a fence would leave a placeholder for every `CREATE`. Both are known issues.
