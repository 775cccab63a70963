# Partial aggregation and fingerprints

## Problem

A partial operator saves shuffle bytes when keys repeat, and doubles the hashing when they do not. The
main job has both cases: its DISTINCT removes almost nothing within a batch, and its top-1 removes three
rows of four. What it emits also depends on memory and timing, so its output cannot be fingerprinted.

## Decisions

- **The fingerprint covers the operator's input.** A group's partition follows from its values, so the
  partition count or the hash of the range bounds is mixed into every row instead. Round-robin
  partitions do not follow from the values, so there the output is fingerprinted.
- **One reducer spans all tasks of a batch.** A segment is accepted, read and replaced whole, so only
  the fingerprints need to be per task. Tasks of 1,700 rows would otherwise reduce almost nothing.
- **The decision to bypass is shared by a stage's batches on a worker.** A small batch ends before it
  has seen the 16,384 rows of a sample.
- **The partitioner reuses the fingerprint's column hashes.** Partitioning on all eight columns hashed
  every URL twice.

## What to do with a full table

The first version flushed at 16 MiB. On `distinct_counts.sql`, with 400 million expanded rows and
Zipf-distributed keys, the operators took 124 of 265 CPU s: each round inserted, copied out and discarded
the same frequent keys, and regrew its arrays. Now a full table stays while it absorbs enough rows, and
rows with other keys pass through after a failed lookup.

That version, together with a cheaper string comparison, on a quarter of the data (one run each; the
scan does the same work in all, and shows the machine's noise):

| Table size | Operators, CPU s | Shuffle | Scan | (Operators + shuffle) / scan |
| --- | --- | --- | --- | --- |
| 16 MiB | 23.2 | 15.7 | 4.3 | 9.0 |
| 4 MiB | 17.2 | 14.5 | 3.5 | 9.1 |
| 1 MiB | 17.2 | 19.1 | 3.5 | 10.4 |
| Nearly always bypass | 15.8 | 19.5 | 3.5 | 10.1 |

The expected sharp optimum at the L2 cache size does not exist. The target is 8 MiB, in the flat part,
because a real network charges more for shuffled bytes than loopback does.
