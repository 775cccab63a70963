# Two files shared their seeded draws

Found by a model tester (`review-6`). Of 2 million draws, 682,854 occurred twice.

**Cause.** A row's key was its file's hash plus its position, so two files with close hashes had overlapping ranges.

**Fix.** The position is multiplied by an odd stride that derives from the hash. The stride is in the plan, so a job that 0.4.0 began keeps its draws when it resumes. Detecting overlaps while planning would have kept the old values, but would make a draw depend on which files a filter prunes.

**Cost.** Seeded draws over tables have other values than in 0.4.0. The manual promises equal values within a release.

**Test.** `SeededDrawTest.filesWithCloseHashesDrawIndependently`.
