# A token could read other jobs' parameters in a table's data directory

Found by a model tester, with plain use.

- **Symptom.** A `read` token queried `DATA_DIRECTORY/lineal-JOB/_transaction-0/record.json` as text, and got the filter and the parameter of an admin's `DELETE`. 3 of 3 tries.
- **Cause.** A table with `write.data.path` or `data_directory` keeps its transactions beside its data files. The guard knew only those below `metadata`.
- **Fix.** `PermittedDirectories` excludes a job's transaction directories wherever they are.
- **Test.** `PermittedDirectoriesTest`.
