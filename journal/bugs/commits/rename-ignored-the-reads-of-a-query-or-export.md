# A rename ignored what the script's audit or export had read

Found by a model tester, with plain use in a REST catalog.

- **Symptoms.** `DROP TABLE live; ALTER TABLE staging RENAME TO live; SELECT assert_true(...) FROM live` promoted rows that another job had written after the audit's snapshot (3 of 3 tries). An export of a table followed by its rename left a concurrent append in the renamed table and out of the export (4 of 4).
- **Cause.** The reads of a renamed table were validated only in a script with a write to a table. A drop, an export and a query that can fail the job did not count.
- **Fix.** That condition is deleted. A script that reads a table and renames it always validates the read.
- **Cost.** Such a script commits to the table, and conflicts with a concurrent change of what it read.
- **Tests.** `RestCatalogConflictTest.promotionConflictsWithRowsThatItsAuditHasMissed` and `renameConflictsWithRowsThatItsExportLacks`.
