# `exclude_columns` showed the columns that it was to hide

Scripts: `tables-6-exclude-columns-shifts-values-after-insert`, `connectors-4-exclude-columns-ignores-unmatched-name`. Found by models that tested tables and connectors.

- **Symptom.** After an `INSERT`, a hidden column's values appeared in the next column. A name in another letter case hid nothing.
- **Cause.** The written rows, with all columns, were united by position with the visible ones. The option's names were compared exactly and never validated.
- **Fix.** The planner removes the columns from what later statements see. Names ignore letter case and spaces, resolve to field ids, and must exist. A read after a partition overwrite by a hidden column is refused.
- **Cost.** A definition that names a dropped column is refused.
- **Test.** `TableAliasTest`.
