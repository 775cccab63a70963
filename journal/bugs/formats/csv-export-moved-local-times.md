# A CSV export moved local times, and did not quote its NULL marker

Found by a model tester (`reports-7`, and a lead). In `Europe/Berlin`, the `TIMESTAMP_NTZ` 02:30 of a clock change was written as 03:30. The generator then found a moved `DATE`, offsets without their seconds, and an unquoted `emptyValue`.

Cause: `date_format` casts to `TIMESTAMP` in the job's zone. `nullValue` and `emptyValue` were written as they were given.

Fix: A local time is formatted in UTC, which skips none. An overload of `date_format` would have differed from Spark's function. The markers are encoded like values. No cost.

Test: `ExportTest.localTimesDoNotDependOnTheTimeZone`.
