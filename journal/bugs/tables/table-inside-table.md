# One script created a table inside another

Script: `commits-10-script-creates-table-inside-table`. Found by a model that tested commits.

- **Symptom.** `shop.daily` was committed beside `shop`, and could not be read by name.
- **Cause.** Only tables in the store were considered.
- **Fix.** `WarehouseCatalog` compares each target with the tables that the job creates. It also refuses a new table whose `metadata` directory is a table.
- **Cost.** None.
- **Test.** `TableLocationTest`.
