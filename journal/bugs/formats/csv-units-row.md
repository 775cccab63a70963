# A units row in a CSV file of one column was read as data

Scripts: `files-k7-units-row-in-one-column`. Found by a model that checked variants of saved files.

**Symptom.** `-` below the header became a row, and made the column a `STRING`.

**Cause.** The check required two columns.

**Fix.** That condition is deleted.

**Cost.** A single column whose first value is `-` needs `check_rows=false` or a schema.

**Tests.** `CsvTableRuleTest.failsOnUnitsBelowTheHeaderOfOneColumn`.
