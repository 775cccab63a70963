# One exchange for all sizes

## Problem

On 400 one-core workers the middle stages took four times as long as on 20, for the same bytes per worker. A shuffle beyond a quarter of the heaps had no owners, so
at 30 TB nothing moved before a seal, and readers fetched up to 1.9 times the data.

`benchmarks/scale/many_workers.py` reproduces the causes with 100 real workers in three JVMs on four cores, on 4 million realistic clicks with the plan of exception rows.
Its counts are solid. Its times come from 25 workers per core on a loaded machine, and are single runs. Every output was verified.

| Output of | Written MB | Before: requests, served MB | New, without relays | New |
| --- | --- | --- | --- | --- |
| The scan of keys | 226 | 12,010, 230 | 13,594, 228 | 3,528, 432 |
| The exceptions; two consumers | 27 to 29 | 26,572, 41 | 49,686, 42 | 7,259, 69 |
| The random stage | 24 to 26 | 10,465, 37 | 10,878, 31 | 2,699, 53 |
| The credits | 4.9 to 5.7 | 18,727, 13.6 | 20,617, 6.4 | 3,795, 11.1 |
| The whole job | | 70,129, 359 | 97,187, 341 | 18,585, 626 |
| CPU s | | 134, in another series | 91 | 88 |

The builds also differ by other changes, among them the last stage's number of batches. **The wrong guess was that the owners' requests dominate.** Two thirds came from the last stage.
Its owners follow the scan, so each has several ranges, and each of its batches asked every source twice. The former relay groups served only an owner's one range, and left those requests.

## Relays

| Design | Verdict |
| --- | --- |
| Fewer readers for a small shuffle | Not built. Each still asks every source, and has more rows |
| Groups of owners that fetch for each other | Deleted. They could not serve a steal, a retry, a second consumer or a broadcast |
| A relay that merges its sources' rows into one run | Not built. It costs about as much as the slices that it saves, and a reader could no longer count producer tasks |
| **A grid by partition range and source, through which any batch reads** | Built. A batch without a prefetch of its own gets a private one |

The first rule compared the total of all requests. That left out the sample, whose one reader asks every worker, and cost 8 simulated seconds on 2,000 workers. It now compares the busiest worker's.

`SimulatorMain exchange`, one seed, 1.75 million clicks per one-core worker. A request cost these VMs 1 ms in isolation, and costs 7 ms if fitted to whole jobs.
The model counts only the last round of an owner's requests, and no CPU time per byte, which favors relays.

| Workers, ms per request | No relays: s, requests per worker | Automatic | Relays for everything |
| --- | --- | --- | --- |
| 400, 1 | 45.3, 3,192 | 43.5, 663 | 45.7, 304 |
| 400, 7 | 69.8, 3,244 | 49.6, 687 | 47.0, 304 |
| 2,000, 1 | 57.7, 14,005 | 46.9, 653 | 46.4, 634 |
| 2,000, 7 | 160.0, 14,196 | 49.0, 633 | 49.0, 634 |

The threshold is 64 KiB, where a second transfer at 12 ms per MB costs about one request. On loopback relays neither gained nor lost measurably.

## Prefetching beyond the heaps

At 30 TB a batch needs 7 KB of each of 60,000 segments, so a file in arrival order would be read at random. The owner therefore regroups pages by partition.

| Choice | Rejected | Reason |
| --- | --- | --- |
| Each page goes to the smallest aligned range that contains it | Fixed buckets | A page of a small segment spans many buckets, and would be stored in each |
| All in memory or all in the file, by the estimate | Filling the memory first | The collector would drop a full cache under the tasks of a large job, and the file is useless without it. The page cache already keeps what fits |
| A batch copies its pages | Reading in place | It would pin softly referenced memory |
| Owners give up on a slow or small disk, and the leader then assigns tasks in rising order | Always prefetching | On disks of 125 MiB per second, a second write would take the [measured shuffle](owner-prefetch.md#beyond-the-page-cache) from 81 to 120 s. The limit of 20 ns per byte is reasoned, not measured |

`large_shuffle.py`: 1.29 GB in 60,000 partitions, four one-core workers on loopback, a loaded machine, three alternating rounds.

| Heap | Mode | Wall s | CPU s | Read over written |
| --- | --- | --- | --- | --- |
| 2 GiB | Memory | 4.44, 3.10, 3.49 | 11.8, 10.1, 11.7 | 1.03 |
| 2 GiB | `disk` | 3.86, 3.23, 3.31 | 12.6, 11.4, 12.4 | 1.03 |
| 2 GiB | `never` | 3.06, 3.23, 2.80 | 9.5, 10.1, 10.3 | 1.04 |
| 330 MiB, so four times the prefetch's memory | Default | 4.34, 5.28, 3.66 | 15.2, 15.2, 14.0 | 1.04 |
| 330 MiB | `never` | 3.64, 3.65, 3.12 | 13.2, 12.9, 11.9 | 1.01 |

The file costs 6% of CPU time over memory. **On four busy cores any prefetch loses,** by 16 to 23% of the CPU time of this pure shuffle, because nothing is idle and requests are few anyway.

### Saturated links

**The second wrong guess was that more overlap cannot hurt.** These are simulated seconds for 3 TB of short rows on 40 workers of 16 cores and 240 MB/s, seed 1:

| Variant | No faults | Bursts of losses | Spread losses |
| --- | --- | --- | --- |
| No prefetch | 1,353 | 1,693 | 1,739 |
| A batch waits for its owner's whole range | 1,160 | 1,890 | |
| A prefetch that is far behind stops at the first batch | 1,289 | 1,663 | 1,714 |

On saturated links the first batches waited for minutes. The leader duplicated them, and copied a stage that it took for slow. Stopping gives up most of the gain without faults.
With links of 1.25 GB/s and the plan of exception rows, prefetching changed the time by about 1% either way.

With a slow store, the random stage now ran so fast that it queued 60% of its output for the store before peers took a share: 1,519 s against 1,460 s without a prefetch.
The share now counts that backlog, which gives 1,465 s. Serving the prefetch from the sources' page caches in the model did not help, and was removed.

Three errors of the timed model first made owners look worse. It reported a prefetch as complete although it had skipped checkpoints. It gave each of hundreds of fetches its own share of the link, where a worker has four.
And a batch of a stopped prefetch read all checkpoints, not only the missing ones.

## Pages

A slice wastes about one page and the overhead of all its pages, so small slices get pages of sqrt(slice x overhead), from 512 bytes. Without relays, readers of the credits then fetched 1.1 times the written bytes
in place of 2.8, and those of the random stage 1.2 in place of 1.5. The segments grew by 7 to 16%.

## Segment lists

A list of 400 segments on 400 workers takes 27.4 KB, and 9.7 KB compressed, once for all recipients. The leader's bytes still grow with segments times workers. Passing lists between workers was not built.

## Question for 400 machines

Do relays shorten the middle stages, should the wide shuffle of about 220 KB per pair use them too, and does `disk` stay within 1.1 times the default? After `cluster.sh ... lineal` has generated `main` and run it once:

```sh
variants="main main,shuffle.relay_threshold=0 main,shuffle.relay_threshold=512k main,shuffle.prefetch=disk main,shuffle.prefetch=never"
benchmarks/cluster/cluster.sh CONFIG_FILE OWN_HOST jobs exchange HOME $variants $variants $variants
```

## After the first run on 400 machines

| Finding | Change | Its own gain |
| --- | --- | --- |
| A row id took 46 bits wherever a run had several tasks, since the task index starts at bit 43 | A page omits the widest range of bits that are zero in all its values | With the next change, on 7.8 million rows: first shuffle 359 to 328 MB, exceptions 49 to 41 MB, random stage 46 to 39 MB |
| Most rows of the random stage have a frequent visitor | Adjacent equal words are stored once, behind a bitmap | Not measured separately. About 3 bytes per row are from the row ids, which leaves about 3 in the random stage and 1 in the first shuffle |
| Scanning the cells of relays took 3.5% of the workers' CPU time | A prefetch in memory has chunks from 16 KiB, and so up to 16 times as many cells | Not measured; by arithmetic, a batch of the last stage scans 1.5 times its bytes instead of 20 |

A dictionary per page would also find repeats that are not adjacent, but needs a hash table for every wide word.
