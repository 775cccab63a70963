# A partitioned write with ORDER BY exhausted the heap

Script: `connector-1-ordered-partitioned-write-exhausts-heap`. Found by a model that tested the connectors.

- **Symptom.** A write of 1,000 partitions stored about 28,000 tiny files, and its worker died.
- **Causes.** Any `ORDER BY`, `SORT BY` or `DISTRIBUTE BY` disabled the clustering by partition, so the writer evicted open files continually. The metrics of stored files were outside the memory budget.
- **Fix.** Each task sorts its rows by partition and then by the query's keys. The writer checks the heap after every 256 files.
- **Cost.** One more local sort in such writes, unless the ordering starts with the partition columns.
- **Test.** `PlanShapeTest.clustersTheTasksOfAnArrangedQuery`.
- **Wrong sentence.** With this fix, the docs claimed sorted files for `SORT BY` too, which only sorts tasks (`recheck-247`). No release promised that, and the sentence is corrected.
