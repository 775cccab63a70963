# A comment hides SQL

Script: `golden-1-unclosed-comment-drops-where`. Found by a model that compared scripts with Spark; the backslash was an unconfirmed lead.

- **Symptom.** `DELETE FROM clicks /* logs/*.parquet */ WHERE id = 7 /* request */`, without a final newline, deleted every row.
- **Cause.** Comments nest. The terminator of an inner comment is a complete token, and JavaCC accepts the end of the input after any token, in any lexical state.
- **Fix.** `TokenSource` refuses the end of the input in a comment state. A first attempt tested the lexer's state stack, which `FROM` also uses.
- **The same mistake elsewhere.** Calcite's rule for Javadoc took the last star of `/***/`, so that comment ran on to the next `*/`.
  Spark continues a `--` comment that ends in a backslash on the next line, but not with CRLF line ends, and standard SQL never does. Either reading can
  drop or add a `WHERE` that the author did not mean, so the comment is refused if the next line has SQL.
- **Cost.** None. **Test.** `ScriptTextTest`.
