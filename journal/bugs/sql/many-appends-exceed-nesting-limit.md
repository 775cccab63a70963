# 400 appends exceeded the nesting limit

Script: `connector-6-four-hundred-inserts-exceed-nesting-limit`. Found by a model that tested the connectors.

- **Symptom.** A script of 400 `INSERT INTO` statements for one table was refused, although none has nested operators.
- **Cause.** Each statement adds a union above the earlier ones.
- **Fix.** The stage planner merges nested unions. The logical plan, from which seeded draws derive their keys, is unchanged.
- **Unchanged.** Each partition overwrite nests a join and a union, so 365 of them without a `COMMIT` exceed the documented limit.
- **Cost.** None. **Test.** `LongScriptTest.appendsDoNotCountTowardTheNestingLimit`.
