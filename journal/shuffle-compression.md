# When the shuffle compresses strings

## Problem

Every plain string column of more than 64 KiB per run went through zstd. On one machine, where a byte moves through the page
cache or the loopback interface in an estimated 1 to 3 ns, the codec costs more than the bytes that it saves. On one-core VMs a byte sent
and received costs 14.5 ns (plain sockets, 100 VMs), and a disk of 125 MiB/s adds 7.6 ns in each direction.

## The codec's cost

Level 1 on 144 MB of realistic URLs, compression and decompression together, as thread CPU time on a loaded machine:

| Chunk | Size after compression | ns per input byte | ns per saved byte |
| --- | --- | --- | --- |
| 4 KiB | 56% | 7.3 | 16.7 |
| 16 KiB | 49% | 5.7 | 11.3 |
| 64 KiB | 46% | 4.8 | 8.9 |

## Options

| Option | Objection |
| --- | --- |
| Always, or never | Each is wrong on one of the two kinds of system above |
| A setting | The user would have to measure what the worker sees anyway |
| Probe the link at start | A worker knows no peer then, and an idle link says little about one that all slots share |
| The worker's bytes divided by the time during which any request is open | With many slots some request is always open, so this measures demand, not speed |
| **The duration of each input's fetch and of each run's write, per byte** | Chosen |

`TransferCost` keeps both averages, with a half-life of 256 MiB, and a run is compressed if their sum exceeds 10 ns. A fetch's
duration includes the competition of other slots and the source's disk, and a write's includes the kernel's throttling when the
disk falls behind. Before its first fetch, a worker that listens only on loopback assumes a free link, and any other a slow one.

## Result and limits

A repartition of 2.4 million realistic URLs on 2 x 2 cores wrote 0.54 GB in place of 0.27 GB, with equal checksums. Three alternating
pairs took 22.1, 16.0 and 18.0 CPU s without compression, and 23.9, 21.2 and 15.4 with it. The machine's load hides the
expected gain of about 3 s, so the gain rests on the first table alone.

- The cost of a byte in a checkpoint, and of disk space, is not counted. One machine now needs up to twice the scratch space for such strings.
- The codec's cost is a constant for text that halves. Incompressible strings are still compressed on slow links.

## On test VMs

Five one-core workers and two stores ran the main job on 6 million realistic clicks with `scan.late_materialization=never`, so that URLs are shuffled (commit af8fd978).
A trial build turned compression off in every other minute, and the jobs alternated in the same processes. Every output was verified.

| | Job s | Shuffle reads, MB | Task CPU s | Process CPU s |
| --- | --- | --- | --- | --- |
| Never | 31.7, 29.7, 20.2 | 3,114 | 30, 28, 30 | 67, 60, 52 |
| The rule, each time after "never" | 23.3, 17.6, 19.9 | 1,768 | 33, 33, 30 | 56, 49, 48 |

**The rule chose correctly:** it compressed every run of its three jobs, at measured costs of 23 to 26 ns per fetched byte and 1 to 5 ns per written one. The size of the gain is uncertain,
because the stores' times varied and the JVMs were still speeding up.
