# An overwrite from a split removed a concurrent append

- **Found by** a model tester, from a lead of the author.
- **Symptom.** One action overwrote a table with a `randomSplit` part, or a new cache, of that table. A row that was appended meanwhile was gone, and both writes succeeded. Without the split the overwrite conflicts.
- **Cause.** The job that stored the rows had the scan, and the job that committed had none.
- **Fix.** The action pins the sources' versions before it stores anything, and its write scans the written tables below the entries that it has filled. Rows that an earlier action or leader has stored stay a snapshot, as in Spark.
- **Test.** `test_an_overwrite_conflicts_with_an_append_while_its_action_stores_a_split_or_cache`.
