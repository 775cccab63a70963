# `decimal_separator` was ignored for some columns

Scripts: `files-6-decimal-separator-option-ignored`. Found by a model that tested file inputs.

**Symptom.** With `decimal_separator=,`, `1.234` was read 1,000 times too small in a column that was empty in the sample or had
`NaN`.

**Cause.** The option only guided detection, which fell back to the default format.

**Fix.** `ReadOptions.findFormat` gives the option's format to every numeric column, and detection no longer sees the option. Both
formats accept text without separators, such as `NaN`, `05` and `1E5`.

**Cost.** Under `decimal_separator=,`, a column with `1.5` is inferred as `STRING`, and is an error if declared numeric, unless it
has `format.COLUMN`.

**Tests.** `CsvTableRuleTest.appliesDecimalSeparatorWhateverTheSampleHas`, `neverReadsADecimalPointUnderADecimalComma`.
