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

Not built: a probe in which one worker connects to all others. It would give the sides at once, and end a quarantine on evidence instead of after 30 s. So a partition of 4 s still
idles the smaller side for 30 s.

## From the store

A request to an unreachable store fails after 40 s. The typical delay was the 90th percentile, and so that of a cut-off worker once over a tenth were cut off. A lower percentile was not
tried: behind a saturated store it would duplicate healthy batches. Instead a batch without any progress gets a duplicate on an idle slot, which costs no other work.

With 60 of 100 workers cut off, duplicates first went to idle workers that were cut off too, and the job stalled. Preferring workers with a success since the stall began was not enough, because batches that had
started before the cut still succeeded. The worker with the latest success is. A third of the workers then costs up to 1.5 times, and 60% up to 3.0 times.

At first any batch without a step counted as stalled. Behind a saturated store (40 workers, 3 TB), 32 long fetches were then overtaken by new workers, their workers counted as slow, and 2,800 batches that
waited for their uploads were duplicated: 1,938 s instead of 1,741 s. Leaving out workers that still finish batches gives 1,754 s.

With more than half of the workers cut off, the median slowdown is theirs, so none counts as slow, and each stage pays one stall.

Tests: `PartitionTest`, `WorkerPartitionTest`, `StoreOutageTest`.
