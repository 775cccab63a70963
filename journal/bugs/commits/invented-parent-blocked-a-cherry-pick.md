# The first staged overwrite could not be published

Script: `specs-12`. Found by a model tester.

- **Symptom.** `publish_changes` failed with `COMMIT_CONFLICT` on an empty REST table.
- **Cause.** A first snapshot got a parent that does not exist, because catalogs check only the sequence number of a snapshot with a parent.
- **Fix.** The request first adds and removes a placeholder with that number and the invented parent, and then adds the real snapshot without one. A snapshot that 0.4.0 has staged keeps its parent, and must be staged again.
- **Cost.** None.
- **Test.** `CatalogReplyTest.firstStagedOverwriteIsPublished`; `RestCommitTest` still shows that the request applies once.
