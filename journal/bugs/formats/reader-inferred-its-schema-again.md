# A reader kept its files, but inferred their schema again

A model tester found both symptoms. Release 0.4.0 had neither.

- **Symptom.** After one partition's file was rewritten, a JSON DataFrame lost a column in the other partitions, and `'10'` and `3.0` became `10` and `3`. A CSV DataFrame with `inferSchema` failed with `INPUT_CHANGED` although the action read only its cache or another partition.
- **Cause.** Only the listing was stored. Each action sampled the listed files that were unchanged, and `inferSchema` read all of them to choose `INT` or `BIGINT`.
- **Fix.** The listing and its sample are one object, which is stored only if the inference succeeds. The `INT` columns are stored under the listing's id, so they end with it. Planning a later action reads no file, and the fallback to the unchanged files is deleted. The session's time zone and `check_columns` still apply per action.
- **Other options.** A separate object for the sample could be missing for a listing whose files have already changed, and would need the fallback. It was not built. The first version could not decode its sample, because a guess about a CSV header held an exception; that now holds the code and the message.
- **Cost.** The stored listing grows by the schema and its statistics. A changed file now fails the job that reads it, and no longer its planning. No times were measured.
- **Tests.** `StoredListingTest`; in `test_identity.py`, `test_a_reader_keeps_its_inferred_schema` and `test_a_csv_reader_keeps_its_integer_types_until_a_refresh`.
