# Recheck of plan revisions and the pilot

A model that wrote none of the code tested it, on separate processes and in the simulator. It found no wrong or missing row.

| Run | Result |
| --- | --- |
| 1,112 jobs from five clients, with 104 worker kills and 53 coordinator kills; 187 of them on S3 with a REST catalog, and 134 after the fixes. Rows were compared with DuckDB's, or with the tags of a random stage | 679 were revised. Three failed with `CONSUMER_ALREADY_COMMITTED`, all with `checkpoint=never` |
| 29 scripts with DDL, `COMMIT`, exports and variables, in a directory and in a REST catalog | [A created namespace prevents revisions](../bugs/estimates/revision-of-a-script-that-creates-a-namespace.md) |
| 24 PySpark programs with views, caches, draws and Python functions, in three modes | Equal rows, except for three that depend on the order after a join. A checkpoint was only readable in the client's first session, also without revisions |
| Tables, views, files and jars that change after the submit; conflicting writes; split manifests; redaction; a restored backup | Right rows or `COMMIT_CONFLICT`, also on a new leader |
| The pilot on 40 corrupt files, 1,500 columns and values of 1 MB | The same rows or error codes, and no crash |
| Two pending jobs of release 0.4.1, each with a broadcast of 8 million rows, on a heap of 512 MiB | Both succeed without their fallback, and the worker survives |
| `RevisionScheduleTest`'s schedules, 20,000 in each mode | [Segments are freed during a revision](../bugs/recovery/segments-freed-during-a-revision.md). None fails after the fix |
| 20,000 plain schedules, 8,000 with revisions on a full store, and 4,000 with delayed shuffles | None fails |

The revision tests and the simulator's checks are as strict as those of the fallback.

## Open

- A job with a size check logs all temporary views of its session, also unused ones: 16 MB per job for a session at its limit, against 20 kB in release 0.4.1.
- No project test runs a delayed shuffle under faults.
- `MeasurementDifferentialTest` requires 3 revised jobs of 40, and one of its generators had 4.
