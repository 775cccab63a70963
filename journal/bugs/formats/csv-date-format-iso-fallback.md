# CSV timestamps ignored the order of `date_format`

A lead of a model that tested the product, reproduced by another; there is no script.

- **Symptom.** With `date_format=yyyy-dd-MM`, `2024-01-02 10:00:00` was 2 January. So was `2024-01-02` in a column of which another value did not fit the option.
- **Cause.** `TypeDetector` tried ISO 8601 for timestamps before the option.
- **Fix.** A `date_format` that swaps the ISO day and month replaces ISO 8601. A column that does not fit is a `STRING`, or an error if it is declared.
- **Unchanged.** Under `d/M/yyyy`, a column of ISO dates is still inferred as `TIMESTAMP` at midnight. Its values have one reading, and a `STRING` would break jobs whose files have both formats.
- **Tests.** `CsvTableRuleTest.dateFormatOverridesTheIsoOrderOfTimestamps` and `doesNotReadIsoTimestampsIfDateFormatSwapsDayAndMonth`.
