# Spark's intervals in Avro were read as numbers

A lead of a model tester, who compared Lineal with outside specifications.

- **Symptom.** A field that Spark marks as an interval was an `INT` of months or a `BIGINT` of microseconds, although the manual promises Spark's types.
- **Cause.** The property `spark.sql.catalyst.type` was ignored.
- **Fix.** It gives the interval's type, as Spark's footer does in Parquet. A declared integer type still reads the stored number.
- **Cost.** A query that used the number must declare the column's type.
- **Test.** `AvroReaderTest.intervalsOfSparkKeepTheirTypes`. It was not compared with a file that Spark wrote.
