# A catalog change applied again, or to a later table

Scripts: `history-23`, `history-41`, `history-42`, `history-48`, `history-49`, `known-R1` and `operator-48`, found by model testers; and rows R12 and R18.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A cancelled rename applied again after its job's end | The stop started a second update, and the first passed the leadership check | That check also fails for an update with a successor. A directory runs it between reading a view's version and writing the next |
| After one 503, a dropped view returned | A retry began with the first change | Each applied change gets an object among the job's checkpoints |
| A restored log repeated the changes of a finished job | The same | They are skipped if the last transaction has `catalog.json`. A job without a table commit has no such evidence |
| A swap or `DROP VIEW` succeeded without effect | Another job's change was taken for an earlier attempt | The first attempt of a job's first leader conflicts instead |
| A new table hid a concurrent view in a directory | Only planning compared them | Each staging of a new table does, after it has written its marker. A new view looks for tables and markers before and after its write, and is dropped again if it finds one (`TransactionRaceTest`) |
| A rerun with the key swapped two tables back | Only tables counted as published | A job whose error lists applied changes keeps its key |
| Two delayed requests of a `DROP TABLE` renamed a later table | The delayed deletion removed the placeholder that refused the delayed rename | After an unanswered rename, the table moves on to a further transit name. Only the last name, which needs no placeholder, is ever freed |

A view as the placeholder was rejected, because not every catalog has views. A directory keeps every version of a view, so a repeated change now looks there for its job's id, which costs one read per version since its base. Namespaces and REST views [were fixed later](../backups/restore-separates-catalog-and-state.md).

The cost is one HEAD and one PUT per change, and one more rename after an unanswered one. The tests are `DelayedCatalogRequestTest`, `ConcurrentNameTest` and `StaleRequestSweepTest`.

## What the REST protocol cannot fence

A request can be fenced only if the catalog can be put in a lasting state that refuses it.

- **A creation without renames (R12)** requires only a free name. Once another engine has dropped the table, the catalog is in the very state for which the request was sent, and Lineal is not running.
- **A change of a namespace (R18)** has no requirement at all, and a namespace cannot be renamed. A delayed copy is indistinguishable from a new request.

The optional `Idempotency-Key` could suppress the first case, but only a catalog that implements it can, and it was not tried. Both stay detected: the first by `_lineal-unanswered-creation`, and the second by `OUTCOME_UNKNOWN`.
