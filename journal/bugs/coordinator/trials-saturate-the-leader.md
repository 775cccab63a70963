# Hundreds of jobs with a random stage saturate the leader

Found by a model tester (`limits-7`). Of 500 small `rand()` queries submitted at once, 46 had ended after 215 s; 20 at a time, all took 41 s.

**Cause.** After every event, each stage's trial visited all segments of its worker twice, so an event cost jobs x segments.

**Fix.** `StageReplicas` keeps an index of each worker's segments that still lack a copy, and each trial worker is visited once. The script then took 47 s at once, and 34 s 20 at a time.

**Still open.** The dispatcher visits every job after every event, so an event's cost still grows linearly with the jobs.

Test: `ManyJobsTest`.
