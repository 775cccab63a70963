# Recheck of six DataFrame fixes for 0.4.1

A model tester ran PySpark programs against clusters of separate processes.

| Fix | Run | Result |
| --- | --- | --- |
| The rank as the key of a Python map's rows | 47 cases, also on 0.4.0: 10 column types with and without a cache, unions, joins, duplicates, groups and 2 MB rows | Five leading columns that vary [changed the draws](../bugs/determinism/random-udf-column-changes-draws-above-python-map.md), unlike on 0.4.0. Two are fixed, and three are a known issue. A cache below a map with a leading `uuid()` changes the draws, as the fix's record says |
| The same, with faults | 7 jobs of 600,000 rows with duplicates, in 3, 7 or 16 partitions, one with a cache, during 16 worker kills | Each had the checksum of the run without faults |
| CSV headers of another width, generated names, digits and Base64 | 133 cases, also on 0.4.0 and Spark 4.1.2 | None that agreed with Spark on 0.4.0 differs now. A row with neither the table's nor its header's width stays malformed, as the manual says. The JSON string `"１２"` is now 12 in an `INT`, like `"12"`; Spark gives NULL for a string there |
| `DROPMALFORMED` in a shared scan | 168 cases: 3 directories, 8 operators and 7 queries, also on 0.4.0 and Spark | 152 agree with Spark. In 16, one reader uses all columns and another does not. Both get the narrower file's row, as on 0.4.0, and Spark gives it only to the second |
| Checkpoints of `spark.sql` | A loop, nested views, a lazy checkpoint and a split | The rows of Spark |
| The interruption of a cache job | Two actions wait for one cache, and the first or the second is interrupted, with and without a leader kill | In all 4 runs the other action had its rows, and no job was left running |
| Quoted names from values | 16 programs above a pivot, whose jobs were searched for the values | One [showed them in upper case](../bugs/coordinator/pivot-name-in-another-case-escapes-redaction.md), which is fixed |

Not tried: commit 50176576 as a baseline, S3, paused processes, timings, and running the six fixes' own tests without their fixes.
