# `coalesce` and `cache` divided partitions

Scripts: `spark-5`, `spark-10`. Found by a model tester.

- **Symptom.** A function of whole partitions saw one key several times, and `coalesce(1)` put the header of a report in its middle.
- **Cause.** `coalesce` was a round robin, and a cache was read in splits by size.
- **Fix.** Both repeat the keys of the preceding `repartition`. `coalesce(1)` of files or unions sorts by the positions of its input.
- **Cost.** Each read of such a cache shuffles. `coalesce(1)` sorts, and makes its input stage `RANDOM`.
- **Test.** `PartitionTest` in `test_identity.py`.
