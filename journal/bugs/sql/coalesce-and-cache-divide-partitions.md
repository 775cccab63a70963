# `coalesce` and `cache` divided partitions

Script: `spark-5`. Found by a model tester.

- **Symptom.** A function of whole partitions saw one key several times.
- **Cause.** `coalesce` was a round robin, and a cache was read in splits by size.
- **Fix.** Both repeat the keys of the preceding `repartition`.
- **Cost.** Each read of such a cache shuffles.
- **Test.** `PartitionTest` in `test_identity.py`.
