# A revoked creation left its manifests

Seen by a model in [fault runs](../../loosened-checks.md#faults-in-the-creation-of-a-transit-table), which left 18 and 47 unreferenced metadata files. Those runs were not repeated.
Cleanup keeps a job's metadata files if [two attempts may have named the table](creation-applied-twice.md). Reading the code gave two ways in which the mark of an attempt without effect stays.

| Case | State |
| --- | --- |
| A leader pauses between the check of its record and its mark. Its successor revokes the attempt, and the mark arrives afterwards | Fixed: the mark precedes the check, and a revoked sender deletes it. It costs nothing otherwise. `RestCreationTest.leaderThatPausesAtAnyStoreRequestDoesNotCreateTheTableAgain` |
| The rename is not answered, and neither is the deletion that revokes it. The next deletion finds no table, as if the rename had applied | Open, and a known issue. `cleanupDeletesTheManifestsOfAnAttemptWhoseRevocationIsUnanswered` |

A revocation that renames the transit table before it drops it would leave evidence. It was not built: it adds a name that delayed requests can fill, to save a few small files after two faults.
