# A plain udf's array.array was NULL

Found by a model tester (`reports-17`). A result of the class `array.array` for an array type was NULL, where Spark gives the elements.

Cause: `conversion.py` accepted only `list` and `tuple`.

Fix: it accepts `array.array`, and fails on a `range` or `deque`, as Spark does. No cost.

Test: `ResultTest` of `test_python.py`.
