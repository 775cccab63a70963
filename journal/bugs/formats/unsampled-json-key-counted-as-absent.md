# A JSON key outside the sample counted as absent

A model tester found it with `unionByName` and `to`. A search for the same mistake found the other cases.

- **Symptom.** `unionByName(allowMissingColumns=True)` and `to(schema)` filled the key with NULL, so a sum was 7 instead of 57. `NATURAL JOIN` did not join on it, a subquery took its name for a column of the outer query, and `unpivot` without values had no rows for it.
- **Cause.** Only a scan of all columns looked for unknown keys, but these results depend on a column that the scan does not read.
- **Fix.** The analyzer gives the missing names to each JSON table whose further columns would have reached that input, also through a rename that had no effect. The reader fails with `CORRUPT_INPUT` on such a key. `unpivot` without values checks all keys, like `drop`.
- **Other options.** Turning `check_columns` on would also fail on unrelated keys, in jobs whose results are right. It was not built.
- **Cost.** A job fails on the key even if it never reads the NULL column, as in a `count` of the union. Parquet, Avro and CSV tables do not check single names. No times were measured; the check runs once per spelling of a key.
- **Test.** `test_a_json_key_outside_the_sample_is_not_taken_for_absent` in `test_dataframes.py`.
