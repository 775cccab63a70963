# A gateway's reply was taken for the catalog's

Scripts: `history-25`, `history-26`, `specs-14`, `specs-17`, `specs-20`. Found by a model tester.

- **Symptom.** `DROP VIEW` succeeded without dropping the view. A rename failed definitely with its table under the transit name. An expired token deleted a renamed view. One 503 of the token endpoint, or a 403 for a route that the catalog lacks, failed a job.
- **Cause.** Each caller read statuses in its own way. Only reads were repeated with a new token, and the advertised endpoints were discarded.
- **Fix.** `Response.getMeaning` classifies each reply by the specification's error model. A reply without evidence is a `CommitBlockedException`, so the leader repeats the change for 20 s, or 60 s after a refused token, and then reports `OUTCOME_UNKNOWN`. A move fails definitely only once the object has its own name again. Any request is repeated once with a renewed token. A 404 of the type `NotFoundException` is a missing metadata file, not a missing table.
- **Rejected.** Iceberg's default for a catalog without `endpoints` is to assume no views, which would hide those of servers before 1.7. For those, a bare 404 counts only if it is repeated after the configuration was read again.
- **Cost.** A gateway that always refuses a step costs 20 s, and gives `OUTCOME_UNKNOWN` instead of `TABLE_UNSUPPORTED`. A catalog without `endpoints` and without view routes gets two more requests per missing view.
- **Test.** `CatalogReplyTest`, `HostedCatalogTest.dropOutlastsAnOutageAndARevocationOfTokens`.
