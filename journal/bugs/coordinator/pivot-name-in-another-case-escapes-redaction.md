# A pivot's column in another case escaped redaction

- **Found by** a model tester.
- **Symptom.** `pivoted.select([name.upper() for name in pivoted.columns])` left the input values, in upper case, in the SQL of a redacted job.
- **Cause.** Names resolve in any case, but [the mask](pivot-names-escape-redaction.md) compared them exactly.
- **Fix.** It ignores the case. The exact name of a table's column still stays.
- **Test.** `SparkConnectTest.enforcesTheRolesOfNamedTokens`.
- **Cost.** A sorted copy of the names, which was not timed.
