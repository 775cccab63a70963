# The final check of the promises

A model that wrote none of the code recorded client histories under faults before release 0.4.0, with the rules of [the earlier check](independent-check.md). All verdicts are model-labelled.
