# A sample beside a holdout was empty

Script: `scripts-2-sample-after-left-join-is-empty`. Found by a model that tested scripts.

- **Symptom.** `t LEFT JOIN holdout ... WHERE holdout.id IS NULL AND rand(42) < 0.2` returned almost no rows.
- **Cause.** The absent side of an outer join had the key 0, so an unmatched row kept the key by which the holdout had rejected it.
- **Fix.** The absent side has a nonzero key, which differs for each input. With one constant, two joins cancelled it (`recheck-63-sample-after-two-left-joins-is-empty`).
- **Test.** `SeededSplitTest.unmatchedRowsOfAnOuterJoinDrawIndependentlyOfTheSample`.
