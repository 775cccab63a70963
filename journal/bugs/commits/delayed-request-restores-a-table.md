# A delayed request restored a dropped table

Found by a model that had just fixed [the same for views](delayed-request-restores-a-view.md).

- **Symptom.** A gateway answered the commit of a new REST table with 503. The job's retry succeeded, a later job dropped the table, and the first request then created it again, without the manifests that cleanup had deleted.
- **Cause.** A creation requires only a free name.
- **Fix.** `RestCreation`: each attempt has a record and a transit name. It revokes the other attempts, creates its table, checks its record, the name and the outcome, and renames. A revocation marks the record and then drops the transit table, so either the sender sees the mark or its rename finds no source. A transaction also revokes before it appends to, or gives up on, a table that another job has created.

| Other option | Why not |
| --- | --- |
| Send each creation at most once | A failover would fail the job, or block a decided transaction. It remains for catalogs without renames, which a rename of a missing table detects |
| Create an empty table that is marked as dropped, and then commit to it | Other engines would see an empty table before each creation, and after a delayed one |
| One transit name per transaction | A delayed creation refills it for a delayed rename |
| Choose the winning attempt with put-if-absent after its creation | A leader that dies before leaves a table that nobody knows, and some catalogs refuse a second table at its location |
| Leave a placeholder after `DROP TABLE` | It would take a user's name from other engines for good |

- **Cost.** Six more catalog requests and five more store requests per new table, by the code. Only Iceberg's reference server was tested.
- **Tests.** `RestCreationTest` pauses, delays and kills a leader at each request; `DelayedCatalogRequestTest`. The transaction simulator has no names in its catalog, and does not model this.
