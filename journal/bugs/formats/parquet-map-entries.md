# Parquet maps were read as NULL entries or as arrays

Scripts: `files-3-declared-map-reads-null-entries`, `specs-6-legacy-list-of-maps`.
Found by models that tested the file readers and compared the code with the specifications.

**Symptom.** A map with the fields `keys` and `values` gave `{NULL: NULL}` under a declared `MAP`. A map in a two-level list was
inferred as an array of structs, so `codes[0][1]` selected by index.

**Cause.** `FieldBinder` bound a map's entry like a struct, whose missing fields are NULL. `SchemaConverter` decided from a
node's repetition whether its `MAP` annotation applied, and a legacy list's element is itself repeated.

**Fix.** A stored map's key and value bind by position if their names do not match. Any other entry without a match is a type
error, also when a map is declared as an array of structs. The converter's caller says whether the annotation applies.

**Cost.** A list of structs without `key` and `value` that is declared as a `MAP` is refused.

**Tests.** `ParquetMapTest`, `SchemaConverterTest.convertsMapInListOfTwoLevels`.
