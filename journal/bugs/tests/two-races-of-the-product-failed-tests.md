# Two races of the product failed tests on a loaded machine

Both showed once, in a full run at a load average of about 150. Neither test was changed.

| Test | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `WebUiScaleTest` | The page had 20 workers both as suspected and as lost | The status read the two lists in separate queries of the leader | One query. No test forces that instant |
| `DirectoryRemovalFaultTest` | A query of a dropped table failed with `INPUT_CHANGED` instead of `TABLE_NOT_FOUND` | The directory's last version was deleted between the two listings that detect an absent mount | A listing with such a version is not an outage, since it is never read as plain files. `LocalListingTest.deletionOfADroppedTablesLastVersionIsNoOutage` |
