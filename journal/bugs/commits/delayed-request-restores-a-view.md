# A delayed request restored a view

Suspected by a model that read `TransitName`, and reproduced by another ([independent check](../../independent-check.md)). No release has the bug.

- **Symptom.** A gateway answered a view's request with 503 and forwarded it after later jobs. A dropped view came back, and `TABLE v` returned the rows of an earlier definition.
- **Cause.** A creation has no condition, and a replacement requires only the view's UUID.
- **Wrong guess.** The first test, with one later replacement, passed. The reference server finds the repeated version in its history and then refuses "the version added last". That protection ends after 10 replacements, and a job that failed with a conflict never had it.
- **Fix.** Both requests are recorded like a rename, and revoked if a copy stays unanswered. A creation goes through the transit name. A replacement first selects its base version, which changes nothing but fails once that version is gone, and the revocation expires it with `version.history.num-entries = 1`. The view loses its history only after such a fault.

| Other option for a replacement | Why not |
| --- | --- |
| Replace it under the transit name | Readers would find no view during every replacement |
| Give it a new UUID after an unanswered request | The same gap, after a fault; the protocol cannot assign a UUID again |
| Always keep one version | A repeated job recognizes itself in the history, and other engines roll back to it |
| Rely on the server's refusal of a repeated version | The specification does not require it |

- **Namespaces.** Their delayed requests created, dropped and reverted them too, and they have no identity, condition or rename. Such a request is now sent at most once, and an unanswered one fails the job with `OUTCOME_UNKNOWN`. That does not stop the request, but no job reports a success that it could undo. The price is a failed job for one 503 of a gateway.
- **Tables** had [the same bug](delayed-request-restores-a-table.md).
- **What remains.** A replacement by another writer between Lineal's check and its request is overwritten without a conflict, as if it had come first. [That was fixed later](view-replacement-was-overwritten.md).
- **Test.** `DelayedCatalogRequestTest`.
