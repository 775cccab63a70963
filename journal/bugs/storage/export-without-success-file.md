# A confirmed export had no `_SUCCESS`

Scripts: `specs-8`, `history-28`, `history-30`; row R55. Found by a model tester.

- **Symptom.** Readers waited until the next export.
- **Cause.** The upload of `_SUCCESS` was initiated before its deletion, which Amazon S3 may let win. A deletion that a pause or a gateway delayed arrived after the publication.
- **Fix.** The upload is initiated last, and the object is then looked up. Each deletion has a record in the staging table, which its publisher removes only if the store has sent one copy and the object is restored. While a record is younger than an hour, the cleanup of each export to that directory repeats its passes, and restores the object if the export is published and has all its files.
- **Rejected.** A deletion with `If-Match` cannot tell two empty objects apart. Restoring the object without a record would undo a consumer's own deletion.
- **Remaining.** No store can revoke a deletion, so the object can be missing until the next pass, and a standalone `run` makes no pass after its exit. On S3 a consumer's deletion looks like a repeated one, and is undone; `ExportPublisherTest` reproduces both as known issues.
- **Cost.** Six more requests per non-atomic export, and a listing per cleanup pass of any export.
- **Test.** `ExportPublisherTest`.
