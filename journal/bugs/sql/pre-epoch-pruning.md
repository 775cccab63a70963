# Pruning omitted a row before 1970

Script: `reports-1-pre-epoch-pruning`. Found by a model that tried the bug reports of other engines.

- **Symptom.** A filter missed the row at `1969-01-01 00:00:00.999999`.
- **Cause.** Iceberg's Java transforms put that time in the previous partition, and Lineal inverted the transform exactly.
- **Fix.** A timestamp partition that ends before 1970 extends one second further.
- **Cost.** A filter may read one more partition.
- **Test.** `TransformPruningTest`.
