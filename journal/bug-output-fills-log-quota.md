# A job's output fills the S3 quota that holds the job log

No script. Found by a model that audited faults. **Open;** the options were compared by reasoning, and none was built.

The job cannot log its end, and cleanup waits for that record.

| Option | Obstacle |
| --- | --- |
| Delete the job's files before its end is logged | The log still says that its batches are accepted, so a successor would continue a job without its files. A deposed leader that cannot append cannot prove that no successor has logged an intent, so it could delete committed files |
| A reserve object, deleted when an append fails | Safe, but the job's workers retry their uploads and take the space first, so they must be stopped before. It stores megabytes in every state directory, and frees nothing where a quota is computed late or the bucket keeps versions |

The second is the one to build. `StrayFileTest.deletesOutputThatFillsTheQuotaOfTheLog` shows the bug.
