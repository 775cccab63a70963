# A deletion on a full store overtakes a new checkpoint

The leader deleted the objects of every deterministic segment, also of a stage that was not copied. That stage began to be copied a millisecond later, and two of its checkpoints were missing after a worker's loss, which cost a recomputation.
The cause is inferred from one run's timeline.

**Fix.** Objects that the leader does not know are deleted only for a stage whose copies have ended.

**Test.** `BoundedStoreTest.aFullStoreDeletesNothingOfAStageThatIsNotCopied`.
