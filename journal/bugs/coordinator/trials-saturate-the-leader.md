# Hundreds of jobs with a random stage saturate the leader

Found by a model tester (`limits-7`). Of 500 small `rand()` queries submitted at once, 46 had ended after 215 s; 20 at a time, all took 41 s.

**Cause.** After every event, each stage's trial visited all segments of its worker twice, so an event cost jobs x segments.

**Fix.** `StageReplicas` keeps an index of each worker's segments that still lack a copy, and each trial worker is visited once. The script then took 47 s at once, and 34 s 20 at a time.

## The dispatcher visited every job after every event

An event still cost time in proportion to the jobs: trials, owners and the order of turns were derived again for all of them, and every job was offered a slot although none was free.

**Fix.** The order of turns is kept between events. With more than 16 jobs, an event updates the jobs that it changed, and offers batches in turn until 16 jobs of a share group have declined while no slot is free.
If more decline a free slot, they wait for their next change or the next tick, which visits all jobs. Up to 16 jobs are visited after every event as before, because their owners and stealing depend on the time.

| 500 queries | 20 at a time | At once | Ratio | CPU time of the event thread |
| --- | --- | --- | --- | --- |
| Before | 14.1, 13.4, 11.8 s | 25.9, 23.2, 24.2 s | 1.73 to 2.05 | About 3 s, and 18 to 20 s |
| After | 14.3, 15.1, 11.6 s | 16.8, 13.9, 12.1 s | 0.92 to 1.17 | About 3 s, and 3.8 to 5.5 s |

The queries are those of `limits-7`, with checked rows. One coordinator (2 GiB), three workers (2 slots, 1 GiB) and the clients shared four cores of a loaded machine. The three pairs of runs alternated on two clusters, each after 500 queries that warmed its processes up.
Without that warm-up the first run takes 24 s, and the old code seems to meet the target of 1.5 (24 s and 31 s).

**Cost.** Beyond the first 16 jobs in turn, a batch that needs no slot, such as a repair, can start up to 50 ms later. A tick still visits every job, which was 43% of the event thread's samples with 500 jobs. So do a worker's registration or loss, and the first job of a share group.

Test: `ManyJobsTest`. Random schedules have at most eight jobs, so 18,000 of them were run once with a limit of 1 in place of 16, and passed.
