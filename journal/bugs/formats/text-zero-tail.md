# A CSV file with a tail of zero bytes was read

A lead without a script. Found by a model that tested file inputs.

**Symptom.** `12` before the zero bytes that a crash leaves was the number 12, and the rest of the file was missing.

**Cause.** Number parsers trim control characters, and strings accept them.

**Fix.** `TextInput` refuses a file whose last byte is zero.

**Cost.** None.

**Tests.** `CsvTableRuleTest.failsOnTailOfZeroBytes`.
