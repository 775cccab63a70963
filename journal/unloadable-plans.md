# A plan that a new leader cannot load

## Problem

Release 0.2.0 logged a 293 MB plan, and after a leader kill the coordinators exhausted their heap 13 times in 370 s. Planning now
refuses such plans. But a log may come from an earlier release or from a coordinator with a larger heap, and one log entry holds the records of many jobs.

## Options

They were compared by reasoning; only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Skip the job's records | Its client waits forever, its files stay, and its intent stays unresolved |
| Store each plan as an object of its own | A second write per submit, and no help for existing logs |
| A fixed limit on a record's bytes | A plan over millions of files is large and valid |
| **Read the record again as an outline** | Chosen |

The outline has the job's identity and its tables; the parser skips the rest. The scheduler replays the intents on it, runs no task, and
then stops the job in the usual way, so invariant 6 and cleanup need no new code. The leader logs nothing that depends on the outline's stages, so a
coordinator that can load the plan replays the same log. A plan is oversized when the heap, checked every 65,536 tokens, has no room left
for encoding it again.

## Limits

Each single string of an entry must fit into the heap; entries themselves are [streamed](bugs/coordinator/log-exceeds-heap.md). [Other records](bugs/coordinator/undecodable-record.md) are confined to their job too.
