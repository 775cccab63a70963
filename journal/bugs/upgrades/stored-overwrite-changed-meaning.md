# A pending overwrite of 0.2.0 failed after the upgrade

Script: `upgrade-1-pending-overwrite-of-0.2.0-fails`. Found by a model that followed the upgrade manual.

A job that 0.2.0 had logged, and that overwrote a table with other columns, failed with `COMMIT_CONFLICT` and blamed another writer.
In 0.2.0 the mode `OVERWRITE` also replaced the definition. Later releases call that `REPLACE`, but read the stored name unchanged.

`TableTarget` now reads `OVERWRITE` as `REPLACE` if the target has no `declarations`, which every later release stores. A log snapshot
that `ac5a70b3` wrote of such a job has lost that distinction. No cost. Test: `TableTargetTest`.
