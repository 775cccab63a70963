# Recheck of the scheduler's changes for speed

A model reviewer, who wrote none of them, read the changes of `scheduler` and `simulator`, and compared the cost of losses with 0.4.0. The machine was overloaded, so real times show only large differences.

## Finds

| Find | Cause | Fix |
| --- | --- | --- |
| `network-2` stalled at 47 of 48 writing tasks until the partition ended, in one of two runs. No batch counted as running | A batch that starts beside an earlier one's uploads stays queued for the leader, so it has no age and gets no alternative. It was no longer stolen either, and the cancelled upload before it hangs | It is stolen while a cancelled batch on its worker has not ended. `StoreOutageTest` stalls without that. The real stall left no trace of its queue, so this cause is inferred; five of five later runs passed |
| The random plans had become less varied | One draw chose both the determinism class and the alignment. Every falsely deterministic stage was partitioned by task, and no order-sensitive one | The choices are independent (`RandomPlansTest`) |
| `mass_loss.py` gave the deduplication no fault with `--store s3` | It compared a stage's thread time with the job's process time, and got 4.8% | It compares with the sum of the stages |
| The example of `relay_faults.py` had the old stage ids | | Updated. `bin/fault-test` and the other scripts name no stage of the main job by id |

## Changed checks

| Check | Verdict |
| --- | --- |
| `RandomPlans` | Was looser; see above. Pinned seeds with general plans now run other schedules, and were not checked against their old bugs |
| `BatchOutput` | As strict. A value depends on what its task really reads, and a missing aligned segment is a violation |
| `OwnershipTest` | As strict. One set-up moved into a helper, with the same assertion |

## What ran

No schedule failed among 10,000 from each of the seeds 33,000,000, 770,000,000, 2,900,000,000 and 4,900,000,000, nor, after the first fix, 8,000 from each of 880,000,000 and 4,950,000,000.
`network-1`, `-3`, `-4`, `restore-1` and `restore-3` passed. The trigger of `restore-2` did not fire in its first run, and the second passed.

The timed model at 30 TB on 400 workers, in seconds, 0.4.0 / new. It has three seeds for bursts and one for spread losses, and **it lacks the aligned output and the slot that passes on during uploads**.

| Hardware | No fault | Bursts, mean | Spread |
| --- | --- | --- | --- |
| Links 1.25 GB/s, store 400 GB/s | 239 / 240 | 246 / 245 | 247 / 248 |
| Links 240 MB/s, store 200 GB/s | 666 / 662 | 673 / 680 | 696 / 694 |
| Links 1.25 GB/s, store 60 GB/s | 1,064 / 1,064 | 1,084 / 1,089 | 1,113 / 1,135 |
| Disks 500 MB/s | 375 / 383 | 382 / 387 | 395 / 405 |

Two of four real workers killed, 6 million clicks, `--store s3`, one run each. All outputs were verified, without a rollback, as were four losses of three of six workers on the file store.

| Stage | Seconds, 0.4.0 / new | CPU seconds | Recomputed tasks |
| --- | --- | --- | --- |
| No fault | 22.7 / 17.3 and 20.8 | 32 / 33 and 31 | |
| Scan | 31.0 / 26.8 | 42 / 41 | 36 / 38 |
| Deduplication | 34.0 / 20.3 | 45 / 41 | 44 / 103 |
| Draw | 46.2 / 25.1 | 51 / 42 | 0 / 0 |
| Join | not run / 21.4 | 45 | 65 |
| Last | 26.0 / 21.3 | 50 / 42 | 0 / 0 |

Of the 103 tasks, 57 are the scan's and 46 the deduplication's own, whose uploads had probably not ended.

## Open

- With slow disks, the model takes 2% longer without faults, and so does the slow store under spread losses. Each is one seed, and was not explained.
- Not run: real pauses and notices of many workers, `bin/fault-test`, `relay_faults.py`, and a loss on more than 16 real workers.
