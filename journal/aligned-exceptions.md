# Exceptions stay in their tasks

## Problem

On 400 one-core workers, the four stages between the deduplication and the last stage took 8.5 s for 0.75 s of task time per worker. The plan had six all-to-all exchanges after the wide one.
The deduplication partitioned its output by row id, which only the last stage needs. The draw fetched those rows from all workers and shuffled them again, and each batch of the last stage fetched their ids once more: 312 of a worker's 1,440 shuffle requests.

**A wrong premise:** a shuffle whose rows stay on their worker was thought to be cheap already. It saved only bytes. A reader asked every source, through relays, because a segment list does not say which partitions a segment has.

## Changes

| Change | Detail | Its own gain |
| --- | --- | --- |
| The deduplication's output is by task, and a reader takes only the segments of its own tasks | The draw has the deduplication's tasks and owners. Its tasks divide the scan's default rows among them. The last join forwards the ids | 100 VMs: 199 requests per worker for that output became 2.6. 40 local workers: 613 MB served became 536 |
| Only the ids of duplicates are forwarded, unless a join or filter can drop an exception | The lookup treats each id of its values as an exception | The last shuffle has 10.0 MB in place of 14.0 for 7 million clicks, against 6.6 without ids |
| The lookup's three reads share their requests to relays | The first selects all columns | One request per relay and batch in place of two (`RelayTest`) |
| Keys of a small table that decide a match alone, such as `hot_visitors`, are spread like frequent keys | All their rows are exceptions. Without this, a visitor just below the sample's threshold puts half of a worker's exceptions into one task of the draw | 4 workers: 8 batches of the draw in place of 14, and one join of all rows fewer. **It costs bytes,** because equal visitors are no longer adjacent: 2% in the wide shuffle, and 16% in the next two at 7 million clicks |
| The sample reads at most 64 files, or one per two slots, and divides no file below 32 MiB | The scan waits for the slowest store of the sample. A missed key has at most four slots' shares, and only in a table that is sorted by it | 11,000 files on 400 slots: 200 are sampled in place of 688. The benchmark was wrongly assumed to have that many; with its larger files the limit is not reached, and only the tasks should fall from 400 to about 200. No gain in time was isolated |

On 400 VMs the four stages then took 4.3 s against 9.4, and the deduplication's output 1.9 requests per worker against 312. That run also had [balanced owners](skewed-owners.md), the other changes of this release, and less steal time.

With four workers on one machine and 8 million clicks of DuckDB, the job took 22.9 and 23.3 CPU s with all changes, against 26.0 and 23.8: within the noise. The workers served 274 MB against 315.

| Question | Choice | Rejected |
| --- | --- | --- |
| How do the ids reach the lookup? | As further rows of the last shuffle | A stage of their own, which costs another exchange and checkpoint. It remains for a last join whose partition count a hint has fixed |
| A skew split reads its other inputs in every part | `OncePerPartition` emits the ids only in the first part. The others still read them, so the row counts are checked | No splits in that stage, where an unlisted frequent key needs them most |
| Who owns the draw's tasks? | The deduplication's planned owners | The workers that ran them: each stolen piece became a batch, 20 in place of 8 |

## Not built

| Idea | Reason |
| --- | --- |
| Send the credits straight to the last stage | Rows with equal join keys can be in any scan tasks, so each order would carry their list. That is quadratic for a frequent key, and saves one exchange of 2.6 MB per worker, about 1 s |
| Start a draw task when its deduplication task is accepted | It would fill the deduplication's tail of 1.6 s. Every rule of the scheduler assumes sealed inputs |
| Scan at once with only the listed keys, and restart if the sample finds another | A second kind of refutation, for about 1 s |
| Fewer partitions in the narrow stages | The first join shares the orders' shuffle with the deduplication, and task fusion already runs small tasks in groups |
