# Redaction chose the names of result columns by their text

- **Found by** a model tester (`operator-29`, `operator-30`).
- **Symptom.** `count_if((phone = 4915112345678))` stayed in the status and in history, and so did comments and the fields of `named_struct`. Meanwhile `toDF("kind")` and `where(channel == "email")` gave columns named `_c1`.
- **Cause.** A name was replaced if it contained the source text of any literal. A name has the value and not its source text, and a DataFrame passes new names as strings.
- **Fix.** The analyzer records each name that it makes from a literal or comment (`LiteralNames`), and the job's attachment keeps those of the result. Redaction replaces them at every level of the schema, unless the masked SQL shows the word anyway. Of a job of 0.4.0, only a plain word stays that is no literal.
- **Rejected.** The true names could be stored with the result, so that nothing is renamed for its owner. Clients take the names from the status, which must not have them, so that needs another API.
- **Limit.** A pivot's values are literals also when a DataFrame has read them from the data, so they are renamed.
- **Tests.** `RedactionTest.onlyNamesThatComeFromLiteralsAreReplaced`, `test_roles.py`.
- **Cost.** The lexer runs once more over each expression without an alias.
