# Temporary and older views swapped values after a column was moved

Left by [the first fix](view-union-swaps-values.md) of a model tester's lead.

- **Symptom.** After `ALTER COLUMN cost FIRST`, one operand of a view's `SELECT * ... UNION` had its values in other columns.
- **Cause.** Only new views of the catalog recorded the order of their inputs' columns.
- **Fix.** A temporary view records it too, also in a session. For a view of Spark or of release 0.4.0, `ViewInputs` takes it from the table's metadata file at the view's timestamp, or from the snapshots around that time. `ALTER VIEW` and a rename keep the timestamp in a property.

| Case of a view without a stored order | Result |
| --- | --- |
| Each input's history shows its order | That order, unless the move has aligned the operands' names |
| An input has no history, and no name is at two positions of the operands | The current order, because that input may have been reordered alike |
| A name is at two positions, and depends on a move whose time is lost | Refused |
| The moved input is a view, plain files or a table created again; or the history is incomplete and the operands' names differ | **Open:** the current order, as in Spark |

- **A failed first version** read only metadata files. Seven cases failed on the test's REST catalog, which keeps those in memory. The snapshots were added for such catalogs, and the test writes the files as a deployed catalog does.
- **Rejected,** by reasoning. Matching operands by name, or refusing all permuted names: `SELECT a, b ... UNION SELECT b, a` and stars over differently ordered tables are right today. For the open case nothing tells these from a move.
- **Cost,** counted from the code. Nothing for tables that were never reordered. Otherwise up to one metadata file per input and a second analysis of the view. A session stores the input columns of its views. The lookup compares the clocks of the view's and the table's writers.
- **Tests.** `CatalogViewTest.temporaryViewKeepsThePositionsOfItsInputsColumns` and `viewWithoutAStoredOrder*`, of which `...OfARecreatedTable` is expected to fail. They store the view without the property; no Spark was run.
