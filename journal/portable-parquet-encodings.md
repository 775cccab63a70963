# Encodings that older readers accept, and the table's write properties

## Problem

After one `DELETE` by Lineal, Spark 3.5 with Iceberg 1.10 could no longer read its own table: its vectorized reader has no delta encodings. pyarrow's `read_dictionary` failed too.
We had [accepted that break](parquet-string-writer.md) for smaller files. Separately, a write ignored the table's properties, so a column with metrics mode `none` had its values in the manifests.

## Encodings

The default is now `PLAIN` or a dictionary. The lengths are written while the strings are copied into the page, so there is no further copy.
`OldestReaderTest` reads 13 types in five distributions (plain, dictionary, abandoned dictionary, leading NULLs, only NULLs) and five codecs with the real vectorized reader, and requires that it refuses the delta encodings.

The main job on 8 million realistic clicks (seed 4417), 3 cores, fresh JVMs, alternating runs on a machine with a load of 30 to 80:

| | Output bytes | Last stage, CPU s | Other stages, CPU s |
| --- | --- | --- | --- |
| Delta encodings | 962.8 million | 21.5, 20.6, 20.8 | 25.6, 25.0, 23.9 |
| `PLAIN` | 1,018.4 million | 24.4, 22.2, 23.0 | 28.2, 26.3, 27.6 |
| Spark 4.1 with zstd and 32 partitions | 948.5 million | | |

Files are 5.8% larger. The last stage took 10% more CPU, but so did the unchanged stages, so the load hides the cost; it is at most 5% of the job.
[Wider clustering](string-clustering.md#across-pages) recovers the size. `lineal.parquet.delta-encodings` keeps the other design as a switch.

## Properties

- **Metrics modes** are resolved at planning by Iceberg's `MetricsConfig`, and applied by the file writer. Applying them where manifests are built would have let the bounds travel in messages.
- **`full` needs exact bounds**, because Spark may answer `max` from them. The writer's limit of 64 bytes therefore grows with the mode.
- **`NOT NULL`** was checked from the manifests' null counts, which mode `none` omits. The writer now checks each page, which also covers nested fields.
- **A property that cannot be applied** gives a notice if it cannot change a row. Refusing would have made tables with Bloom filters or `merge-on-read` unwritable, which 0.3.0 wrote. Encryption is refused.
