# Versioned segment lists

## Problem

All readers of a stage attempt shared one set of pending changes. Dispatching one batch flushed it to every reader, and nothing limited the messages of a tick.
From the code, messages seemed to grow with segments times workers.

## Change

`SegmentDirectory` numbers the changes, and `SegmentPublisher` knows each reader's version. A batch updates only its worker. A tick updates the 100 or 500 readers
that have waited longest, and readers at one version share one encoded message.

`SimulatorMain messages`, one seed, jobs of 15 to 18 simulated seconds, which the change did not alter:

| Workers, killed | Messages before | After | Most changes sent for one event, before | After | Entries delivered, in both |
| --- | --- | --- | --- | --- | --- |
| 100, 0 | 7,300 | 7,100 | 200 | 100 | Under 1 million |
| 400, 0 | 18,000 | 16,800 | 400 | 400 | 2 million |
| 400, 20 | 19,640 | 18,840 | 420 | 420 | 2 million |
| 1,000, 0 | 23,000 | 19,300 | 1,000 | 1,000 | 12 million |
| 1,000, 50 | 33,100 | 29,400 | 1,050 | 1,000 | 13 million |

The guess was wrong for messages: the old coalescing already kept them near 0.2 to 0.5 per event. The gain is 1 to 16%, and a bound that does not depend on how acceptances
and dispatches interleave. An event can still send one message to each worker, as a seal must for its batches.

## Open

The **entries** do grow with segments times workers, because each reader fetches from every segment. Only relaying lists between workers would take those bytes off the leader.
The timed model gives all workers one list, so it does not show the later prefetch of a reader whose turn comes last.
