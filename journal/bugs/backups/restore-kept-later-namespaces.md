# A restore kept the later changes of REST namespaces

- **Found by** a model tester.
- **Symptom.** A property that was set after the backup survived a complete restore. So did a later namespace, and the repeated job that creates it was refused.
- **Cause.** The restore only created missing namespaces.
- **Fix.** At the catalog's original URL it sets the backup's properties, and drops the empty namespaces that the backup lacks. Another catalog, and a namespace with a table or view, lose nothing.
- **Rejected.** A refusal would stop restores that follow the documented steps.
- **Test.** `RestoredCatalogTest.restoreRevertsNamespaces`.
