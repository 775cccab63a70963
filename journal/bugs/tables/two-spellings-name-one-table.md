# A job that named `orders` and `Orders` used one table for both

Script: `core-12-two-spellings-in-one-job-name-one-table`. Found by a model that tested the core.

- **Cause:** the resolver and the planner cache tables by names that ignore letter case, so the first spelling decided.
- **Fix:** the planner passes each spelling to the catalog, which resolves it and refuses the job if it denotes another table than the first. REST tables are compared by UUID.
- **Rejected:** a table for each spelling. Views, CTEs and column qualifiers ignore letter case too, so such a script is ambiguous. `--table` gives one table another name.
- **Cost:** one lookup for each further spelling.
- **Tests:** `TableSpellingTest`, `RestCommitTest.jobThatNamesTwoSpellingsOfDifferentTablesIsRefused`.
