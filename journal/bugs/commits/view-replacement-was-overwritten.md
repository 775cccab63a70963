# A concurrent replacement of a view was overwritten

Script: `known-R5`. Found by a model tester.

- **Symptom.** Two jobs replaced one REST view, both succeeded, and the one with the delayed request won.
- **Cause.** The protocol can require only a view's UUID.
- **Fix.** The request first adds a claim: a copy of the base version whose summary has the highest version id that the job has seen. It then selects the version that it has added last, which Iceberg's builder refuses if an equal version existed. Other engines add no claim, so the job reads the view again, makes an unseen version current again, and fails with `COMMIT_CONFLICT`. That also covers a server that accepts a repeated claim.
- **Why another engine cannot be fenced.** An update fails only for a missing version or schema id, and another writer only adds ids. Selecting the expected id instead of the last one would keep its version, but would undo a second one, and would still set the job's properties.
- **Remaining.** Against another engine, the failed job's definition is visible for two requests. The restoration reverts its properties to those of its base, which only the attempt that got the reply knows; after a lost reply they stay. The other engine's value of a property that the job has too is lost, because a view keeps no history of properties (expected failure in `CatalogReplyTest`).
- **Cost.** Two more reads per replacement. A history of 10 versions holds 5 definitions.
- **Test.** `CatalogReplyTest.replacementKeepsAViewThatChangesBeforeItsRequest`.

## Why the other engine's property cannot be kept

The only requirement on a view is its UUID, and a change of a property alone adds no version, so no update of the job can fail because of it. Afterwards the catalog has the job's value and no earlier one. The job's requests and replies are the same with and without the other engine's change.
