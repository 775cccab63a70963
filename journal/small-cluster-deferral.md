# Deferred columns on the small cluster

## Questions

One machine cannot answer these, because its shuffles fit the page cache and cross no network:

1. Does the `ROW_NUMBER` spelling of the main job finish on 1.5 billion clicks and ten 4-core workers, where release 0.4.1 filled the disks in its first stage? The target is 1.4 times the original's time and 1.6 times its shuffle bytes.
2. Is the original as fast as in release 0.4.1 at that size, with the new planner, the pilot and the earlier freeing of checkpoints?

The smallest cluster with the user's data per core has ten workers of 4 cores, 29 stores of one core and a coordinator.
