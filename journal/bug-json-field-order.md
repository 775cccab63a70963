# An omitted JSON key reordered the inferred fields

Scripts: `connectors-1-json-key-order-swaps-values`. Found by a model that tested the connectors.

**Symptom.** `INSERT` and `UNION ALL` swapped values when a day's first row omitted a key.

**Cause.** Fields were inferred in the order of their first occurrence, and are matched by position.

**Fix.** They are sorted by name, as in Spark. A table that an earlier release created from JSON has the old order, so `INSERT`
now refuses a struct with the table's field names in another order, as it does for columns.

Refusing every such struct was tried first, but one that the script builds is documented to match by position, as in Spark, so
the refusal covers only the structs of input tables.

**Cost.** `SELECT *` over JSON has another column order. A load into an existing table may need `BY NAME` or a declared schema.

**Tests.** `TextInferenceTest.sortsJsonFieldsByName`, `FileInputTest.insertRefusesJsonFieldsInAnotherOrderThanTheTables`.
