# Errors of a session named another position or cause

Scripts: `user-10`, `golden-4`, `spark-12`. Found by a model tester.

- **Symptom.** Positions in `spark.sql` were shifted, unsupported forms were called invalid, the zone `PST` was refused, and `listTables` failed in the default namespace. JDBC clients got a `NullPointerException` for a syntax error.
- **Cause.** A query was checked inside a DataFrame plan. The default namespace has the empty name. The JVM client's `ParseException` needs a condition.
- **Fix.** A failed query is analyzed again as written. Variables, `${property}`, `IDENTIFIER` and JSON options are `SQL_UNSUPPORTED`, and zones have one parser. The JVM client gets classes that need none, also for `SparkRuntimeException`.
- **Test.** `test_errors_name_the_position_and_the_cause`, `test_the_catalog_lists_the_default_namespace` in `test_identity.py`; `SparkConnectTest.servesPySparkAndJdbc`.
