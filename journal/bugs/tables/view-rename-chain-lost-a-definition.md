# A chain of view renames lost a definition

Found by a model tester.

- **Symptom.** In `ALTER VIEW v RENAME TO v_old; ALTER VIEW v_new RENAME TO v`, the catalog refused to create `v_old`. By then `v` had been replaced, so no view had its definition.
- **Cause.** A rename is a copy. Only the drop of its source waited for the copy; replacements ran in the order of their names.
- **Fix.** A view is replaced after the copies that displace it.
- **Remaining.** A swap of two names has no such order. If its second step is refused, the first view's definition is only in its history (expected failure in `CatalogReplyTest`).
- **Cost.** None.
- **Test.** `CatalogReplyTest.renamedViewStaysIfItsCreationIsRefused`.
