# A view returned another column's values, or parsed a string

Scripts: `lake-6`, `lake-8`. Found by a model tester.

- **Cause:** a comma in one stored name discarded all names, and any quoted name then matched by position. The test for a narrower type used the common type of a comparison.
- **Fix:** the stored names are split outside parentheses. Only an expression without an alias matches by position. A `STRING`, a decimal that would be rounded, and a struct with other field names do not widen.
- **Rejected:** a second property with escaped names, which the views of Spark and of earlier releases lack.
- **Cost:** A view over a struct must be defined again after a rename of a field, as after that of a column.
- **Tests:** `CatalogViewTest.viewKeepsItsColumnsIfANameHasAComma` and `viewIsRefusedIfAColumnWouldHaveOtherValues`.
