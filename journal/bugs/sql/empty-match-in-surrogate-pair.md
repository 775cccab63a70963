# An empty match counted twice after a character outside the BMP

Script: `sql-K33-empty-match-after-surrogate-pair`. Found by a model that compared expressions with Spark.

- **Symptom.** `regexp_replace('😀', '', '-')` was `-😀--`. Spark gives `-?-?-`, and matching by characters gives `-😀-`.
- **Cause.** `java.util.regex` continues one UTF-16 unit after an empty match. The match inside the pair was moved behind it, beside the next one.
- **Fix.** `regexp_replace` and `split` resume the search behind the pair. Copying Spark would destroy the character.
  `regexp_count` and `regexp_extract_all` damage nothing, and keep Spark's number of matches.
- **Cost.** None. **Test.** `scalar-results.txt`.
