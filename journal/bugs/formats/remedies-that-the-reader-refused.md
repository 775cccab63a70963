# Read errors named options that the DataFrame reader refused

Found by a model tester (`user-14`). An error advised `skip_empty_files=true`, which `option` then refused.

Cause: the reader accepted only the options that it translated.

Fix: it shares `SparkReadOptions` with SQL, and passes a table's own options on. Options after `?` in a path are refused by name. No cost.

Test: `ReaderTest.test_takes_the_options_that_errors_name`.
