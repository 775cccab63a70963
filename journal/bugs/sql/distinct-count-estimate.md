# `approx_count_distinct` gave another estimate than Spark

Script: `sql-K33-approx-count-distinct-estimate`. Found by a model that compared expressions with Spark.

- **Symptom.** 101,516 instead of Spark's 100,425 for 100,000 values.
- **Cause.** The registers were Spark's, but Ertl's formula replaced the bias tables of HyperLogLog++.
- **Fix.** `HyperLogLogEstimator` uses the tables that were published with the paper; the numbers were read from Spark's jar. The paper's algorithm alone differed
  between about 0.8 and 2.5 values per register, where Spark keeps linear counting. With that, 24 cardinalities for each of the index widths 4 to 16 equal Spark's.
  Spark ran out of heap on the comparison of widths 17 and 18.
- **Cost.** A resource of 66 KB. States are unchanged. **Tests.** `SparkQueryTest.estimatesDistinctCountsAsSparkDoes`, `SparkCompatibilityTest`.
