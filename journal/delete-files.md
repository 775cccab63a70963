# Reading delete files

## Problem

One merge-on-read `DELETE` by Spark made a table unreadable, because any delete manifest was refused. The target was the main job on a table
with 1% deleted rows in at most 1.2 times the time.

## Options

Only the chosen designs were built and measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where rows are removed | An anti-join in the plan. It spills, but needs a position column and a shuffle or broadcast for every scan, also for `COUNT(*)` | A filter around the scan. Row ids and row addresses are assigned below it, so they stay physical positions |
| Which deletes apply to a file | Iceberg's `planFiles`. It lists each pair, so 10,000 data files with 1,000 equality deletes make 10 million entries | Groups by partition and key, stored once. A data file has its sequence number, its own position deletes and a few group ids. Column bounds of equality deletes are not used |
| Equality keys | A set per delete file, probed once each | One map per group, from a key to the highest sequence number that deletes it |
| Repeated loading | Each batch reads the deletes of its files | A process-wide cache with soft references; delete files are immutable |

- A lookup of [late materialization](late-materialization.md) skips the filter, since it is asked only for ids that passed it. The lookup of [exception rows](exception-rows.md) emits the rows that it is not asked for, so it filters again.
- Strings of a filtered page are views, as after a `WHERE`, so [transient columns](buffer-reuse.md) are not copied.
- A dropped key column is read under a generated name, because a new column may have taken its own.
- The specification's text suggests that a NULL key field also matches a NULL parent struct. Spark keeps that row, and so does Lineal. Both also tell -0.0 from 0.0 and match NaN.

## Measurements

A quarter of the realistic clicks (4.6 million rows in 21 files), of which 43,240 are deleted; all orders. One worker with 4 cores, alternating runs against the
snapshot before the delete. The output of the last run of each variant equals DuckDB's by count and checksum. The 32-core machine was overloaded, so wall times are noisy.

| Deletes | Load average | Wall s | CPU s |
| --- | --- | --- | --- |
| None | 33 to 41 | 7.8, 8.8, 6.5, 7.4, 7.6, 7.9 | 31.4, 34.6, 28.1, 30.2, 31.1, 28.1 |
| Positions, written by Spark | 34 to 39 | 6.3, 8.3, 9.4, 6.1, 5.8, 7.2 | 29.2, 33.0, 33.1, 27.3, 26.9, 28.6 |
| None | 75 to 106 | 11.0, 9.6, 13.4, 10.3 | 28.0, 26.0, 26.5, 27.0 |
| Equality on a string id | 75 to 103 | 13.6, 13.4, 14.1, 10.8 | 32.4, 29.9, 29.0, 28.4 |

Position deletes cost nothing measurable. Equality deletes take 1.10 times the CPU time, for a boxed key per row; the ratio of the median wall times is 1.27.

## Mistakes

- Iceberg reads the partition values of a dropped column as NULL unless the spec is bound to a schema that has it, which would merge the partitions of equality deletes.
  The first fix appended the column to the current schema, and Iceberg then refused a spec whose field name a new column had taken. Specs are now bound to generated names.
- `DELETE` first took a scan's files from one predicate and the rest from another, which would have lost delete groups. A scan that has files with deletes but no groups is now an error.

## Partition transforms and metadata tables

Iceberg's inclusive projections were not used for pruning. They need a second expression language without casts, and `truncate` wraps around for a constant near
the minimum of its type. Instead a partition value becomes bounds of its source column for the existing pruner, and `c = v` gains the conjunct `bucket(c) = bucket(v)`.

Iceberg's library computes the rows of a metadata table while the job is planned. They travel as a Parquet file inside the scan, because literals have no nested types.
