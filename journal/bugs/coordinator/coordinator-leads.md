# Leads about the coordinator

Noted by models that read the code or ran load. The first two were only read.

| Lead | Result |
| --- | --- |
| A polled submit without `submit_id` gets an earlier submit's refusal | True for one identical request within 10 minutes, if the earlier client stopped polling. It cannot be told from that client's next poll. No job exists, and the next request is planned |
| A checkpoint PUT arrives after a standalone run's end | Possible: the worker does not wait for an upload in flight, and no process remains to delete it |
| An exception outside `JobReconciler` ends every leader's term | Refuted for the suspected trigger, a consumer whose task count differs from a producer's partition count: the planner derives both from one `TaskCount`, and `PlanRunner` asserts it for every plan of the SQL tests. 5,882 queries of `RandomQueries` on new seeds ran on four worker processes, three at a time, through 29 kills, with `shuffle.prefetch=always`, adaptive, 1, 2, 7 or 31 partitions, and random join and checkpoint settings. All succeeded in epoch 1; their rows were not compared. A future defect there would still have that effect |
| A task that was interrupted twice holds up its stage | Refuted in the scheduler: the other tasks finish while it runs (`StalledTaskTest`). By reading, they wait only until it has a worker |
| A batch and its duplicate stalled for 44 s; a paused new leader shortens its wait for workers | Both reproduced and [fixed](../recovery/duplicate-hangs-too.md) |
