# `input_file_name()` made a cache unreadable

Found by a model tester.

- **Symptom.** If one action on a cached reader had the call and another did not, the second failed with `SQL_INVALID`.
- **Cause.** A reader gets a hidden column if the plan's text mentions the function or `_file`. The cache stored the columns of its first action, and compared them with those of each later one.
- **Fix.** If only one side has the hidden column, the comparison drops it. A call that then lacks its column is refused.
- **Options.** Spark 4.1.2 returns an empty string above a cache. That, or refusing every such call, would break a program whose first action gets the names today. Always storing them would enlarge every cache.
- **Test.** `test_file_names_leave_the_rows_readable` in `test_cache.py`.
