# Clustering a whole batch

## Problem

On 400 workers the stores' PUTs limit the last stage. Its tasks have 11,000 rows, and a scan's page ends with its task, so the [window of 64,000 rows](last-stage-limits.md) never applied there.

## Result

`PrefixBuckets` takes the output from 119.1 to 100.0 bytes per row, for 160 ns per row.
