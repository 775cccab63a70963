# A checkpoint was deleted while a DataFrame of `spark.sql` read it

- **Found by** a model tester.
- **Symptom.** A function registered a checkpoint as the view `input` and returned `spark.sql("... FROM input")`. After its second call, the first DataFrame failed with `INPUT_CHANGED`.
- **Cause.** The client released the checkpoint, and only current views kept a released one.
- **Fix.** `spark.sql` pins the checkpoints that its query reads, through views or as arguments.
- **Test.** `test_a_dataframe_of_sql_keeps_its_checkpoints` in `test_cache.py`.
- **Cost.** Their files stay until the session ends, because a client never reports the end of such a DataFrame.
