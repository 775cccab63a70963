# A character class with a non-ASCII character matches the wrong text

Script: `sql-2-regex-class-with-non-ascii-characters`. Found by a model that compared SQL with Spark.

- **Symptom.** `regexp_replace('Müller', '[äöü]', '_')` changed nothing, and a class with `é` matched every non-ASCII character.
- **Cause.** The byte matcher treats all non-ASCII characters alike. Its compiler refused them as atoms, but not inside a class.
  The comparison with `java.util.regex` drew its atoms from a list of 13 ASCII ones, and the comparison with Spark had only ASCII patterns.
- **Fix.** One check of the whole pattern: printable ASCII without `&&`. Everything else runs in `java.util.regex`. The comparison now draws atoms, escapes and
  class members from all of ASCII and from non-ASCII characters of each UTF-8 length, adds random sequences of syntax tokens, and compares positions
  instead of substrings. It covers the substring matcher for literal patterns too, and found no other difference.
- **Cost.** Such patterns run at the speed of `java.util.regex`, as in 0.2.0. **Test.** `RegexTest`; three of its generators fail without the fix.
