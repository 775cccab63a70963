# Continuing during a partition

The rules for slow workers compare one worker with the others, so they fail when a large share has the same fault. Scripts `network-1` to `network-4` showed jobs that
stalled until the partition ended. All figures below are from the timed model: 100 workers, a job of 37.7 s, the fault from a given share of that time until the end.

## Between workers

Every reader needs every source. Moving a segment to another worker unblocks one side and blocks the other, without end. Two designs avoid that.

| Design | Verdict |
| --- | --- |
| All workers keep running, and read the other side's segments from the store | Not built. It costs batches x segments requests in every stage, which restores exist to avoid. It remains the fallback for a segment that two holders have failed to serve |
| Continue on the largest side | Chosen. It costs at most half of the slots for two sides, and later stages have no traffic across the cut |

The sides come from the silent fetches that heartbeats already report, so no protocol changes. Each heartbeat names at most 8 sources, which makes the pairs a sample.

| Step | Two halves, worst time over the failure-free one |
| --- | --- |
| Color the pairs, and act only if over a tenth of the workers are cut off | Stalls: in a stage's last batches few readers show pairs, and their duplicates block too |
| Act for any two workers, and size a side by the sources that its readers count | 4.1: unconnected groups of pairs were colored independently, so workers of both sides were excluded |
| Decide one connected group at a time, and remember its pairs. The model also got the real reader's random order of sources | 3.4: single sources were bypassed first, which restarted the readers and hid the pairs for 10 s |
| A batch with three silent sources charges none of them | 1.9 |

### Probes

The model was too kind. [On 100 machines](limits-on-100-workers.md) the job took 2.6 times as long, because its first reader was a stage of one task. Its heartbeats named 8 of 31 silent sources, each round took 3.3 s, and the scan began
after 20.8 s. The quarantine then ended in the middle of the job, and the next one idled half of the workers for 80 s after the cut had healed.

| Option | Verdict |
| --- | --- |
| Name all silent sources in a heartbeat | Not built. It finds only the workers that hold a segment of that input, 31 of 50 here, and not the end of the cut. Estimated at 2.1 times |
| A probe by the reader alone | Not built. An overloaded reader would report healthy workers, and nothing would show whether its own side has the store |
| Probes by the reader and the source, which count only if their sides are disjoint | Chosen: 1.4 and 1.6 times. The next job after the cut's end had all workers within 5 s |

A probe first tries the other prober, so a slow source in a healthy cluster costs two connections instead of two per worker. In a one-way cut the sides overlap. The workers that neither prober reaches are then excluded, if both missed exactly the same ones. Failing links keep the rule above.

## From the store

A request to an unreachable store fails after 40 s. The typical delay was the 90th percentile, and so that of a cut-off worker once over a tenth were cut off. A lower percentile was not
tried: behind a saturated store it would duplicate healthy batches. Instead a batch without any progress gets a duplicate on an idle slot, which costs no other work.

With 60 of 100 workers cut off, duplicates first went to idle workers that were cut off too, and the job stalled. Preferring workers with a success since the stall began was not enough, because batches that had
started before the cut still succeeded. The worker with the latest success is. A third of the workers then costs up to 1.5 times, and 60% up to 3.0 times.

At first any batch without a step counted as stalled. Behind a saturated store (40 workers, 3 TB), 32 long fetches were then overtaken by new workers, their workers counted as slow, and 2,800 batches that
waited for their uploads were duplicated: 1,938 s instead of 1,741 s. Leaving out workers that still finish batches gives 1,754 s.

On 100 machines, "the latest success" failed: 86 s against 22. The workers without the store succeeded in the stages that only read shuffles, and were the idle ones in the others, so one batch of the last stage
got three duplicates on such workers, and ended with its request's timeout. Counting only successes with the store gives 33 and 35 s.

With more than half of the workers cut off, the median slowdown is theirs, so none counts as slow, and each stage pays one stall.

Tests: `PartitionTest`, `WorkerPartitionTest`, `PartitionProbeTest`, `ConnectionProbeTest`, `StoreOutageTest`.
