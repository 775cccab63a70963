# A list in `--param` became one string

Found by a model tester (`user-1`). `DELETE ... WHERE country NOT IN (${countries})` with `'DE','FR'` removed every row.

**Cause.** An unquoted parameter that is no number or name became a string. Spark inserts its text. `IN ('${countries}')` with `DE','FR`, and a backslash within a string, differed silently in the same way.

**Fix.** `AmbiguousParameters` parses the script again with Spark's text in place of each such parameter. If that parses, the script is refused. An ISO date stays a string, although Spark subtracts its parts.

| Option | Why not |
| --- | --- |
| Insert the text, as Spark does | A value could change the statement, which the manual excludes |
| Refuse every unquoted string | `${day}` and `${email}` are documented and right |
| Classify the value alone | `SELECT c FROM u` is SQL only within parentheses, and `id DESC` only in a sort |

**Cost.** One more parse per distinct ambiguous parameter. Values such as `us-east-1` now need `:name` or quotes.

**Test.** `ScriptTextTest.refusesAValueThatSparkWouldReadAsSql`.
