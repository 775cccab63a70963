# `cogroup` converted its keys

A lead of a model tester.

- **Symptom.** The string key `'1'` and the `BIGINT` key 1 formed one group. In Spark they form two.
- **Cause.** The sides are grouped as one union, which converts the keys to a common type.
- **Fix.** Keys of different types are refused, except for integers of two widths and decimals of one scale. The function gets the wider type, whereas Spark passes the left one.
- **Not chosen.** Copying Spark 4.1.2, which appears to compare the keys' bits: it matched `BIGINT` 0 with `DOUBLE` 0.0, but not 1 with 1.0.
- **Test.** `test_cogroups_convert_only_integer_keys` in `test_python.py`.
- **Cost.** Two more analyses for each `cogroup`.
