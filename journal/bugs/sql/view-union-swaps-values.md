# A view over a union swapped values after a column was moved

A model tester's lead.

- **Symptom.** A stored view over `SELECT * FROM t UNION ALL SELECT * FROM u` returned the values of one table in each other's columns after `ALTER COLUMN b FIRST`.
- **Cause.** The view selected its columns by name only after the union had matched them by position.
- **Spark.** Spark 4.1.4 with Iceberg 1.12.0 matches all columns by position. With `t` = (1, 2) it returns (2, 1), for the union and also for a plain `SELECT * FROM t`. The manual promises that a view keeps its columns, so Lineal does not follow it.
- **Fix.** A view stores the column names of each input, and reads the input in that order. A new name takes the position of a missing one, as a rename needs.
- **Rejected.** Refusing a union whose names have moved: that misses the second operand, and refuses a view whose tables were all reordered alike. Storing the text with expanded stars: it misses `TABLE t`, and changes the author's SQL.
- **Cost.** One view property with the names. [Other views were fixed later](view-without-stored-order-swaps-values.md).
- **Tests.** `CatalogViewTest.viewKeepsThePositionsOfItsInputsColumns` and `renamedColumnKeepsItsPositionInTheUnionOfAView`.
