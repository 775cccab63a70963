# `default.t` and `t` became two tables

Scripts: `user-1`. Found by a model tester.

- **Cause:** `default` meant the warehouse's root only while no namespace had that name, and any new table `default.x` created the namespace. Views, and `x` after `CREATE TABLE default.x`, were split in the same way.
- **Fix:** Both spellings lead to the table or view that exists, and a job keeps its first choice. Two jobs that create both spellings conflict.
- **Rejected:** always using the root. Iceberg's hadoop catalog would no longer find the tables that scripts create as `default.x`.
- **Cost:** An unqualified name needs further listings only if the warehouse has a directory `default`.
- **Tests:** `DefaultNamespaceTest`.
