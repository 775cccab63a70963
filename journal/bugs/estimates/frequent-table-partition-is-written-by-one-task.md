# One task writes a frequent table partition

A model tester wrote the clicks partitioned by `country`. One of 97 tasks got a third of the rows, and no skew split divided it.

## Cause

Without a known number of partitions, the writer's input is sorted by partition, so that one file is open at a time. No input of a sort was splittable.

## Fix

That sort only clusters rows, which each part of a split does as well, so its input is now splittable. A sort that the query asks for is not.
`PlanShapeTest.splitsAFrequentTablePartitionDespiteTheWritersSort` checks both. Each part writes a file of its own.

For 4 million clicks on two workers of 2 cores, the largest task fell from 1,330,320 rows to 463,446, and the job from 6.2 s to 5.7 s.
