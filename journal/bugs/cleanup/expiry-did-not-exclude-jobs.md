# The command `expire` did not exclude jobs

Scripts: `known-R4`, `history-24`, `history-45`. Found by a model tester.

- **Symptom.** It deleted a confirmed tag, deleted the files that `publish_changes` then committed, and left a transaction half published.
- **Cause.** Its REST request took no sequence number, so it and a job's request for the same base both applied. It also ignored `PREPARED` markers.
- **Fix.** It takes a sequence number like any commit, and waits up to 20 s for a prepared transaction.
- **Remaining.** Another engine's new tag takes no sequence number, no requirement can assert the absence of an unknown name, and the catalog removes the tag with its snapshot. Spark's expiry has the same race. Lineal [restores the tag](expiry-removed-a-foreign-tag.md).
- **Cost.** A job that loses the race is rebased. Beside the prepared transaction of a dead process, the command fails until that is recovered.
- **Test.** `CatalogReplyTest`.
