# Spark's conventions changed results that had been right

Found by a model tester, before the release, by running each program on Spark 4.1.2, 0.4.0 and the new build.

| Input | Showed as | Cause | Fix |
| --- | --- | --- | --- |
| CSV files from before and after a column was appended, and `select("id")` | `DROPMALFORMED` dropped one side's rows; `FAILFAST` failed | All files needed the field count of the largest | A file's own header gives its count, unless a tolerant mode reads all columns, as in Spark |
| `/t/*` over `year=*/month=*`, which Spark refuses | No `year`, or NULL in a declared one | Each match was a root | Several partitioned matches keep their names as columns |
| `2,5` in a declared `DECIMAL`, `FAILFAST` | 2.5, where Spark has 25 and the manual an error | Detection ran, because the strict parser rejects the text | No detection for `DECIMAL` |
| `inferSchema` in SQL, or a `schema` by name, with `1.234`, `1,5` or `555 123` | "More than one reading" | The default `decimal_separator=.` was removed for all reads | Restored for these two |
| `USING json` with `multiLine` | Refused | The shared translator had the DataFrame reader's rule | Accepted under `FAILFAST` |
| Overlapping paths with `recursiveFileLookup` | Refused | Spark was assumed to read the file twice | Read once |
| An export with `nullValue='""'` | `"\"\""` | Quoted like a value | Text in quotes is written as it is |
| A duplicate key of a JSON map in a tolerant mode; also in 0.4.0 | The row was malformed | One rule for all conventions | Both entries stay, as in Spark and `from_json` |

Tests: `PathTableTest`, `ExportTest.quotedNullValueIsNotEscaped`, `test_a_recursive_lookup_reads_a_file_of_two_paths_once`. No cost per row.
