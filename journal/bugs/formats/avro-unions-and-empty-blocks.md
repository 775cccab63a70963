# Avro unions merged by position, and an empty block was corrupt

Found by a model tester (`reports-14`, `specs-11`).

A member that a later schema version inserted shifted the others, so `member1` mixed refunds and chargebacks. The fields were named by index before the files' schemas were merged. `UnionMembers` now numbers the members by name for the whole table. A declared schema does not say which version its numbers mean, so a conflict is an error there.

The library reports both a truncated block and one of zero records as the end of the file. `AvroFile` now reads the block's header to tell them apart, which costs one more read for each empty block.

Tests: `AvroReaderTest.unionMembersMatchByName`, `blockWithoutRecordsIsSkipped`.
