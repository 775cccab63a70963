# `transpose` showed input values to other tokens

- **Found by** a model tester.
- **Symptom.** The job's SQL had each value of the index column as a name in backticks, which another token saw and a redaction kept. A redaction also kept an unquoted `SET` value, and a name such as `concat(e, VALUE)` after `localCheckpoint()`.
- **Cause.** The mask keeps every name, and a checkpoint did not store where its names came from.
- **Fix.** The translation of `transpose` uses only positional names, also for its input, which may be a pivot. The step `name_by_values` takes the values as strings, and records them as literal names. A cache's layout keeps its literal names. The mask covers the value of `SET`.
- **Consequence.** Under `redact=true` the transposed columns are `_c1` and so on, like those of a pivot.
- **The same mistake.** [An export kept its options](redaction-kept-export-options.md).
- **Tests.** `test_roles.py` and `LiteralMaskTest`.
