# Decimal parameters and nested names differed from Spark's

Found by a model, from reports about Spark.

**Symptom.** A product with the parameter `Decimal("1.07")` lost two digits. `F.struct` of map values had other field names, which `to_json` writes into the data.

**Cause.** Spark inserts a parameter as text, so PySpark's declared precision of 10 does not apply. Its `struct` keyword names fields by their text, but the function of that name by the resolved arguments.

**Fix.** Parameters lose their declared precision. A DataFrame calls the quoted function, and `ColumnPath` finds the types that a name depends on. About 250 expressions were compared with Spark 4.1.2.
The generated name of an expression over `df["a.b"]` still differs: Spark's contains an alias, as in `upper(m[os] AS os)`.

**Test.** `test_dataframes.py`.
