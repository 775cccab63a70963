# Non-ASCII digits and wrapped Base64 were malformed

Two leads of a model tester, both confirmed with Spark 4.1.2.

- **Symptom.** `DROPMALFORMED` dropped, and `PERMISSIVE` set to NULL, `１２` in an integer or `DECIMAL`, and a JSON `BINARY` with line breaks. Spark reads both.
- **Cause.** The readers used the parser of `CAST`, and Java's strict Base64 decoder.
- **Fix.** With Spark's conventions, a rejected integer or decimal is parsed again with ASCII digits, also for inference. As in Spark, that excludes `DOUBLE`, dates and digits beyond U+FFFF.
  Base64 may have white space and padding after each group of four characters. Java's MIME decoder would also skip invalid characters, which Spark rejects.
- **Cost.** A second attempt for a rejected integer, and two more copies of a binary value. Neither was measured.
- **Unchanged.** Lineal accepts Base64 without padding, which Spark rejects.
- **Test.** `MalformedRowTest.integersAndDecimalsHaveDigitsOfAnyScript` and `base64HasWhiteSpaceBetweenItsGroups`.
