# A refused script kept its planner thread

Script: `stress-5-refused-scripts-block-all-planning`. Found by a model that stressed the cluster.

**How it showed.** After eight scripts with 70,000 `OR` terms had been refused, no job was planned for minutes.

**Cause.** Calcite builds an expression's tree in time that is quadratic in its operators, and has no hook for cancellation.

**Fix.** `OperatorLists` divides the list at `OR`, `AND` and the set operators, and checks for cancellation between the parts. A part of over 20,000 items,
far beyond the nesting limit, is refused. Rejected: releasing the permit of an abandoned thread, which unbounds the heap.
The first version passed views of the list, which Calcite changes; the precedence test caught it.

**Cost.** None measured. The script's filter still takes over 15 s in later phases, which end when it is refused.

**Tests.** `RefusalTest.parsesALongChainOfOperatorsInLinearTime`, and the two precedence tests beside it.
