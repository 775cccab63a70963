# A self-join changes the ties of an archive

Scripts: `recheck-181-two-self-joins-break-ties-differently`, `recheck-182-self-join-using-sort-key-changes-ties` and `recheck-183-self-join-through-view-changes-ties`, found by a model that checked fixes. Release `ac5a70b3` passes the first two.

- **Symptom.** 40, 26 and 5 of 600 rows were in neither the archive nor its source.
- **Cause,** from reading. Both sides of a self-join have the same value numbers, and `CommonTieColumns` can break ties by the wrong side. The third script's cause is unconfirmed.
- **Open.** Ordering the matched row last (`4a0df6eb`) fixed only the simplest self-join.
- **Tests.** The scripts are expected failures in `bin/known-bugs`.
