# `ALTER TABLE` after `CREATE TABLE` discarded `VARCHAR` limits

Scripts: `lake-17`. Found by a model tester.

- **Cause:** planned metadata has no snapshot, which looked like another engine's replacement.
- **Fix:** obsolete declarations are removed once from a stored version, and never from a planned one.
- **Cost:** None.
- **Tests:** `StatementOrderTest.alterationAfterACreationKeepsTheDeclaredTypes`.
