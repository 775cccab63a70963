# A chain of view renames lost a definition

Found by a model tester.

- **Symptom.** In `ALTER VIEW v RENAME TO v_old; ALTER VIEW v_new RENAME TO v`, the catalog refused to create `v_old`. By then `v` had been replaced, so no view had its definition.
- **Cause.** A rename is a copy. Only the drop of its source waited for the copy; replacements ran in the order of their names.
- **Fix.** A view is replaced after the copies that displace it.
- **A swap** of two names has no such order. A view that is replaced before its copy exists is first copied to `NAME_before_swap`, which the job drops last. Undoing the first replacement was rejected: a catalog that refuses the second step, as after the expiry of a token, refuses that too.
- **Cost.** A swap creates and drops one more view.
- **Tests.** `CatalogReplyTest.renamedViewStaysIfItsCreationIsRefused` and `refusedSwapKeepsBothViews`. As an expected failure the latter looked for the definition in `v`, and it now looks in the copy.
