# Recheck of the Avro container reader and of four changed checks

A model tester who wrote none of these changes read them, and compared the reader with that of 0.4.0.
The first two rows called each build's scan API in one process; the last ran `lineal query`.

| Run | Result |
| --- | --- |
| 34 files in 5 codecs with up to 1.5 million rows, at 1 to 331 tasks, and the small ones with a task per byte: blocks of 32 bytes to 3 MiB, no blocks, empty blocks, negative metadata block counts, a header of 600 KB | 190 right scans. In the 148 that 0.4.0 completes, each task has the same rows; it refuses empty blocks |
| Files of Spark 4.1.4 in 5 codecs, with 100,000 rows of 9 columns, at 1 and 37 tasks, and one without rows | The row count and hash are those of 0.4.0, and of Spark's Parquet copy |
| Two zstandard frames in a block, bytes after a deflate stream, xz, an unfinished deflate stream | As in 0.4.0, except for the last: a [regression, fixed](../bugs/formats/avro-unfinished-deflate-stream.md) |

Iceberg's manifests do not pass through the reader. They share only its snappy decompression, whose codec `StoreFileIO` registers.

| Check, by reading only | Verdict |
| --- | --- |
| `TableObserver` | As strict for all earlier files. It accepts an archived announcement only if that is no temporary file, and its transaction has committed to that table. It does not require one |
| `TransferStream` | Stricter: the derived commit must also succeed after the faults. It adds 0 to the sum, so its loss or repetition would not show |
| `MaintenanceStream` | Stricter: a table that never exists, and `TABLE_NOT_FOUND`, are violations. Its first round need not meet a fault |
| `CatalogUpdateFaultTest` | Stricter: it faults 26 of 27 requests, where it faulted 14 of 15. Each exact count exceeds 27, so the fault must fire |

Not tried: S3, files over 2 GiB, writers other than Java's, faults during a scan, and speed.
