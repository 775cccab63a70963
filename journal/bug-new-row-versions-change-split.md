# New versions of rows change a seeded split

Scripts: `recheck-184-new-dimension-version-changes-split`, `recheck-186-insert-before-delete-changes-split` and `recheck-185-unrelated-delete-and-insert-refuse-split`, found by a model that checked fixes. Release `ac5a70b3` passes the first and the last.

- **Symptom.** About 150 and 140 of 600 rows were in neither part. The last script is refused although its split is exact.
- **Cause,** from reading. `ReplacedRows` takes a removal before an insertion for a replacement, and no other order.
- **Open.** That rule (`c6ae9e6d`) lists the shapes to refuse. Not tried: accepting an insertion between the calls only where it provably replaces no row.
- **Tests.** The scripts are expected failures in `bin/known-bugs`.
