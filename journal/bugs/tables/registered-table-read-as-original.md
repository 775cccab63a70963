# A registered REST table was read as its original

Script: `core-8-registered-rest-table-is-read-as-its-original`. Found by a model that tested the core.

- **Symptom.** A job that named a table and one registered from its metadata file read the first for both.
- **Cause.** Every catalog URL with an equal UUID counted as an alias.
- **Fix.** Two URLs must also have one identifier, and the second must show the first's version or a later one of it.
- **Cost.** One more load if two such names show different versions.
- **Test.** `RestCommitTest.registeredTableIsNotItsOriginal`.
