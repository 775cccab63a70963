# `INSERT INTO t (SELECT ...)` does not parse

Script: `sql-10-insert-with-parenthesized-query-is-refused`. Found by a model that compared SQL with Spark.

- **Symptom.** `SQL_SYNTAX` for a query that starts with a parenthesis directly after the table's name.
- **Cause.** JavaCC enters an optional group by its first token, before the lookahead of the column list inside it. No other optional group of the grammar has such alternatives.
- **Fix.** The group has an empty alternative instead.
- **Cost.** None. **Test.** `WriteStatementTest.insertsAQueryThatStartsWithAParenthesis`.
