# A delayed request restored a dropped table

Found by a model that had just fixed [the same for views](delayed-request-restores-a-view.md).

- **Symptom.** A gateway answered the commit of a new REST table with 503. The job's retry succeeded, a later job dropped the table, and the first request then created it again, without the manifests that cleanup had deleted.
- **Cause.** A creation requires only a free name.
- **Fix.** `RestCreation`: each attempt has a record and a transit name. It revokes the other attempts, creates its table, checks its record, the name and the outcome, and renames. A revocation marks the record and then drops the transit table, so either the sender sees the mark or its rename finds no source. A transaction also revokes before it appends to, or gives up on, a table that another job has created.

| Other option | Why not |
| --- | --- |
| Send each creation at most once | A failover would fail the job, or block a decided transaction. It was first kept for catalogs without renames; see below |
| Create an empty table that is marked as dropped, and then commit to it | Other engines would see an empty table before each creation, and after a delayed one |
| One transit name per transaction | A delayed creation refills it for a delayed rename |
| Choose the winning attempt with put-if-absent after its creation | A leader that dies before leaves a table that nobody knows, and some catalogs refuse a second table at its location |
| Leave a placeholder after `DROP TABLE` | It would take a user's name from other engines for good |

- **Cost.** Six more catalog requests and five more store requests per new table, by the code. Only Iceberg's reference server was tested.
- **Tests.** `RestCreationTest` pauses, delays and kills a leader at each request; `DelayedCatalogRequestTest`. `TransactionSimulation.runDropSchedule` runs the production `CreationAttempts` while the table is dropped repeatedly. Without the drop of the transit table, the check of the outcome or the reservation below, it publishes a transaction twice.

## Catalogs without renames

At most one direct creation was a regression: 0.3.0 repeated the request, and its jobs survived a failover there, as its manual promises. Now one 504 gave `OUTCOME_UNKNOWN` or blocked a transaction.
It also prevented nothing, because the operator's rerun creates the table while the same request is in flight.

| Option | Verdict |
| --- | --- |
| Read the catalog, and give up if the table is missing | That was the behaviour. A missing table proves nothing |
| Register a metadata file, and revoke by deleting it | A catalog without renames is unlikely to have that endpoint. Not tried |
| A property in the repeated creation that refuses `DROP` | The first request can win, and lacks the property |
| **Repeat the request after writing `metadata/_lineal-unanswered-creation`** | Built. The occupied name refuses the delayed request, and Lineal does not free a name with that object. Cleanup keeps the job's metadata files, which the request names |

Another engine's drop can still be undone, as in 0.3.0. That is a known issue.
