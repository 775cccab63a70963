# Signed fractions with a leading zero were inferred as text

Script: `recheck-34-signed-padded-decimals-compare-as-text`. Found by a model that tested [the fix of padded codes](csv-padded-numbers.md).

- **Symptom.** A column with `-05.5` was a `STRING`, so `min` and `max` compared text.
- **Cause.** The rule for codes such as `-007` covered every signed number with a leading zero.
- **Fix.** After a sign, it covers only integers.
- **Cost.** None.
- **Test.** `CsvTableRuleTest.infersDoubleForSignedFractionsWithLeadingZeros`.
