# An omitted JSON key reordered the inferred fields

Scripts: `connectors-1-json-key-order-swaps-values`. Found by a model that tested the connectors.

**Symptom.** `INSERT` and `UNION ALL` swapped values when a day's first row omitted a key.

**Cause.** Fields were inferred in the order of their first occurrence, and are matched by position.

**Fix.** The order agrees with that of every sampled object, whichever keys the first one omits. Days can still differ, so `INSERT`
refuses a struct with the table's field names in another order, as it does for columns, and `JsonFieldOrder` refuses such a set operation.

Sorting by name, as Spark does, was undone. A model that tested the fix showed that it swaps values in scripts that worked
(`recheck-31-sorted-json-fields-swap-values`): existing tables and column lists have the order of the keys.

Refusing every such struct was tried first, but one that the script builds is documented to match by position, as in Spark, so
the refusal covers only the structs of input tables.

**Cost.** `SELECT *` over JSON has another column order if the first row omits a key. The order differs from Spark's. A load into an existing table may need `BY NAME` or a declared schema.

**Tests.** `TextInferenceTest.infersTheOrderOfJsonKeysThatSomeRowsOmit`, `FileInputTest.unionRefusesJsonKeysInAnotherOrderThanTheOtherTables`, `FileInputTest.insertRefusesJsonFieldsInAnotherOrderThanTheTables`.

A model that tested the check of set operations showed that one further column with another name disabled it
(`recheck-53-json-union-with-literal-swaps-values`). It now applies if any name that both operands have changes its position.

A model that tested scripts then showed that `* EXCEPT`, `USING` or a table with another key disabled it too (`scripts-3-json-union-variants-swap-values`),
because the operands had to contain two tables' whole schemas. It now looks for any two names that the operands and two tables have in opposite orders.
Two operands that both list their columns are never refused for these. Test: `FileInputTest.unionRefusesJsonKeysInAnotherOrderBesideAddedOrOmittedColumns`.

The same model showed that comparisons, casts and an `INSERT` with one renamed field matched such structs by position (`scripts-10-json-structs-compare-by-key-order`).
They are refused too, unless the script builds the struct. Test: `FileInputTest.comparisonsAndCastsRefuseJsonKeysInAnotherOrder`.

A model that tested these fixes found further positional matches (`recheck-65-json-fields-still-match-by-key-order`): `inline` counted as a list of columns,
a struct that the script builds hid the JSON structs inside it, `IN` with several columns, `lag` and map lookups had no check, and a union compared only some pairs of operands.
All are refused now. Test: `FileInputTest.expandedOrNestedJsonFieldsNeedOneKeyOrder`.

`struct(a.*) = struct(b.*)` stayed open at first, because the analyzed expression equals that of listed fields. The analyzer now records each struct
that a star has expanded in a JSON table's order, and the checks treat it as that table's own struct, also through a subquery and in `INSERT`.
Tests: the same, and `insertRefusesAStructOfAStarInAnotherKeyOrder`.

A model that tested these checks reported that `hash(j.*)` differs for equal records whose keys have another order, so a stored row hash would miss a later day's duplicates.
`JsonHashCheck` refuses each hash function over a star or struct of inferred fields, also through `to_json`, `concat_ws` and views, unless the keys are sorted as in Spark.
It follows the columns' lineage, because a check by name would also refuse the table that the script loads from those files.
Sorting the arguments instead would change stored hashes, and make a table's hash differ from its copy's. `SELECT *` and `to_json` keep the order of the keys, and show the names.
Cost: such a hash needs a list or a schema, also if no other job sees it. Tests: `FileInputTest.hashOfJsonFieldsNeedsTheOrderOfTheirNames`, `hashOfListedJsonFieldsIsAccepted`.

A model that tested this check found three faults of it. The tests above and `LongScriptTest.plansAChainOfHashedStars` cover them.

| Script | Fix |
| --- | --- |
| `recheck-205-hash-of-fixed-columns-is-refused` | The lineage ends at an `INSERT`, whose table fixes the order, and at functions that read JSON text by key |
| `recheck-206-array-of-json-text-passes-hash-check` | It continues through arrays of text |
| `recheck-207-hash-check-takes-exponential-time` | One search per hash visits each value once |
