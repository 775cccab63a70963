# A relative `data_directory` was resolved on the coordinator

Scripts: `tables-13-relative-data-directory-on-coordinator`, `clients-10-relative-data-directory`. Found by models that tested tables and the clients.

- **Symptom.** Committed data was in the coordinator's working directory.
- **Cause.** The client resolved a definition's path, but not the option.
- **Fix.** The client resolves it, also in a catalog's URL. The coordinator refuses every relative table path, warehouse and data directory.
- **Cost.** API requests with relative locations, which the documentation excluded, fail.
- **Test.** `TableDefinitionTest`, `TableLocationTest`.
