# Write skew between two tables (kept)

Script: `commits-K27-write-skew`. A known bug, from a model's fault audit.

Two concurrent jobs that each read the other's target both commit. That is snapshot isolation, and nothing promises more across tables.
Checking every input would fail each nightly job that overlaps an ingest, so the behaviour stays, and the README lists it under its limits.
