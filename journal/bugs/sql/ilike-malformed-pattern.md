# A malformed string did not match itself in `ILIKE`

Found by the comparison with Spark on a new seed.

- **Symptom.** `s ILIKE s` was false for a string with an encoded surrogate, such as the bytes `ED A0 80`.
- **Cause.** The text got three replacement characters for these bytes, and the pattern one.
- **Fix.** Both are decoded in the same way. **Cost.** None. **Test.** `scalar-results.txt`.
