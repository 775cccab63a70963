# A dropped column changed the draws above a Python function

- **Found by** a model tester, before a release, from a lead of the author.
- **Symptom.** With `t.select("id").where(f())`, two filters on one draw lost and repeated rows if a later filter or sort read a column that `select` had dropped. If the same condition also occurred below the function, the action was refused.
- **Cause.** The stored rows had no dropped columns, so such an action stored a later step, which could include its own draw.
- **Fix.** `DroppedColumns` stores them, and all actions select the same step.
- **Test.** `test_a_use_of_a_dropped_column_changes_no_draw`.
