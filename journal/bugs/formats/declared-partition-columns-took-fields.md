# Declared partition columns kept their index, and took a CSV field

Found by a model tester (`connect-19`, `reports-5`, `reports-16`). A union by position swapped columns, and `DROPMALFORMED` dropped every row of a partitioned CSV directory.

Cause: the readers did not know which declared columns are partitions. The server moved them last for CSV only, with an extra listing.

Fix: `FileTable` names them to the sampler. Under Spark's conventions they leave the files' schema and follow it. For `--table`, a CSV file may lack the last columns if they are partitions. No cost; the extra listing is gone.

Tests: `PathTableTest`, `DataFrameTest.readsAndWritesFilesAsSparkDoes`.
