# A declared type survived another engine's replacement

An unconfirmed lead of a model that tested Lineal; it has no script.

- **Symptom.** After another engine replaced a `TINYINT` column by an `INT`, Lineal refused to store 300.
- **Cause.** Iceberg's replacement keeps table properties, and field ids by name.
- **Fix.** A replacement starts a new ancestry. `DeclaredTypes` ignores the properties if no Lineal snapshot is in it, and Lineal's next commit removes them.
  If the start of that ancestry has expired by then, the limit stays.
- **Cost.** None. **Test.** `TableDefinitionWriteTest.declaredTypeEndsWhenAnotherEngineReplacesTheTable`.
