# Write skew, and its cost, in directories of many exports

Found by a model that wrote none of [the detector](../../write-skew.md). No release has the costs.

| Defect | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two jobs in a cycle both committed if one read `DIR/*/*.parquet` | Only the directory before the wildcard was pinned | A listed file with an export's name leads to its siblings, which the commit lists again | `exportBelowAWildcardClosesACycle` |
| A job that read one of 60 exported partitions sent 476 requests instead of 104. It left 60 objects inside its input, which every later scan listed | Each partition was an input, with a load and an announcement | Pruned partitions are no inputs. A reader announces itself once, under the epoch of the directory's registry | `commitSendsNoRequestForAPrunedPartition`, `readerOfExportedPartitionsIsFoundThroughTheirParent` |
| A cycle was missed if a scan fell between an export's reveal and its marker | Only the marker was pinned | The ids in the scanned names are compared with the started exports | `exportThatIsRevealedBeforeItsMarkerIsObserved` |
| A job overwrote the output of one that had read later rows of another engine's table | Such a table has no announcements | The later writers of the job's targets are tested as observers | `writerOfTheTargetIsFoundAsAnObserverOfAnotherEngine` |
| Any export during a job prevented the revision of its plan | The repeated plan pinned the exports again, and so differed | Revisions ignore those options | `MeasurementDifferentialTest.exportBesideTheScannedFilesPreventsNoRevision` |
| After a changed input, the commit listed one entry per past version of it | The readers' directories had one parent | A parent has 1,000 versions | None; found in the code |

The other tests are in `DependencyCycleTest`.

- **Cost.** One more listing per scanned export, and one per parent in an export to a partition. Planning still lists the marker of every exported partition, concurrently. A wildcard over N exports makes N inputs.
