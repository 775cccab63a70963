# Padded codes were inferred as lossy numbers

Scripts: `files-5-padded-codes-inferred-as-numbers`. Found by a model that tested file inputs.

**Symptom.** A tab before `007`, a space after a phone number, a sign or grouping separators let inference change the value.

**Cause.** The check saw the raw text, while the parser saw it without padding and separators.

**Fix.** The check wraps the innermost parser, and skips the same padding.

**Cost.** None.

**Tests.** `CsvTableRuleTest.infersStringForPaddedTextThatANumberWouldChange`.
