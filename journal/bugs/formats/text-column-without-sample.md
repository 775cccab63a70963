# A column without sampled values compared its numbers as text

Scripts: `connectors-3-json-null-sample-compares-numbers-as-text`, and leads for CSV. Found by a model that tested the connectors.

**Symptom.** `max(refund)` was `9` beside `100`. A misspelled `format.COLUMN` was ignored.

**Cause.** Such a column is a `STRING`, which accepted every value. The option's column was never looked up.

**Fix.** The sampler marks the column or nested field, and the scan fails on a value that is not a JSON string, or in CSV on a
number, date or boolean. Refusing every value was rejected, because sparse comments are ordinary. `format.COLUMN` must name a
column.

**Cost.** A sparse column of numeric codes needs `format.COLUMN=text` or a schema.

**Tests.** `TextInferenceTest`.
