# Reading through failures

## Problem

At 1,000 workers one dies every 12 seconds, and every reading batch reads from every worker. A reader must get past a
dead, paused or damaged source in about a second, and must never see a producer task twice or in part.

## Fetch everything, then compute

Streaming pages into the operators would overlap fetching with computing inside one batch. But a batch runs its tasks in
partition order, and its first task needs a piece of every segment. And once an operator has consumed half a segment, the
rest can come only from an identical copy: a recomputed segment has its rows in another order.

So a reader first collects the verified slices of all segments, still encoded, in memory or on disk. A segment counts only
when its end marker has arrived. Recovery is then one rule: look up the failed task range in the current list, and fetch
whatever is there now. Overlap comes from fetching all inputs of a batch at once, and the next queued batch's in advance. With 512 MiB
per core, 21% of the main job's fetched bytes went to disk, and the shuffle's CPU time did not rise measurably.

## Timeouts

One timeout cannot serve both cases. With a checkpoint, a wrong switch costs a few store requests, so 1 s is right. Without,
giving up fails the batch and casts suspicion on the source, so the reader waits 6 s, longer than a full collection. The reader
polls every 100 ms and asks again, because a checkpoint or a replacement may be listed while it waits. It counts polls instead of
reading a clock: a reader that was itself paused would otherwise blame all its sources on resuming.

Fixed timeouts suit a quiet network. On hundreds of one-core VMs the first packet to a peer can take seconds, and the first
version, which restarted its handshake every second, would never have connected. Worse, an overloaded cluster would send every reader
to the store at once. So a worker now adds three times the longest recent delay of a peer that did answer, and opens its first
connections to all sources together. A longer timeout is safe, because the leader's heartbeats also find a paused worker, and a reader
leaves a delisted source at its next poll. The gain of these changes was not measured separately.

## A bug that the fault test found

The first checkpoint writer verified the file and then uploaded it. A test that flipped bytes in a worker's newest files caused a
rollback under `checkpoint=always`: the damage came between the check and the upload, so both copies were bad. The result was
right, but the checkpoint had not done its job. The check now follows the upload.

Reading the code found a second race. A broadcast download could begin after the job's files were deleted, and its file then stayed.

## Results

Main job on 5 million clicks, four one-core workers, one run each; 2.3 s without faults. DuckDB accepted every result, and no file
was left on any worker.

| Fault on one worker | Checkpoints | Seconds | Recovery |
| --- | --- | --- | --- |
| Bytes flipped in all files | never | 2.8 | One rollback, 9 tasks recomputed |
| All files truncated | never | 2.5 | 10 tasks recomputed |
| All files deleted | always | 2.1 | 133 checkpoint reads |
| Data directory removed | never | 2.4 | 6 tasks recomputed |
| SIGSTOP until the job ends | never | 5.1 | 10 tasks recomputed |
| SIGSTOP until the job ends | always | 4.5 | 129 checkpoint reads |
| SIGSTOP until the job ends | peer | 5.0 | Copies on peers |
| SIGTERM | auto | 2.1 | 148 checkpoint reads |

Full disks were tested on small tmpfs mounts, with three workers that need about 110 MB each. With one disk of 30 MB, the job took
2.8 s without checkpoints and 3.0 s with `auto`. With all three at 60 MB, it took 3.7 s with `always` and 4.0 s with `auto`. With all
three at 60 MB and `never` the data cannot fit, and the job was still retrying when it was cancelled after 99 s. The worker at first evicted its own
checkpointed segments; that was removed, because the leader's eviction does the same without causing failed fetches.

## Store or peer

On one machine, with a local store, the two targets cannot be told apart. For 25 million clicks on 8 slots, three runs each took
7.0, 8.0 and 9.6 s without checkpoints, 6.7, 6.9 and 9.1 s with the store, and 6.9, 7.4 and 8.2 s with peers. The choice depends on
the store's bandwidth, which only a cluster shows. A peer's copy needed no change in the reader: the peer pulls the file with the
broadcast request, and the leader lists the peer when the owner fails.
