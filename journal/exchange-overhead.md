# The exchange's overhead

## Problem

On 400 one-core workers, release 0.4.0 spent 31% of a worker process's CPU time on virtual threads, and 4% on timers, pollers and control threads. A worker sent 1,440 shuffle requests and handled the ids of about 24,000 segments.
The profile was flat: context switches 5%, the server 6%, the client 4%, loading cached slices 2.5%, the prefetch's polling loop 2%. Code that runs once per request stays interpreted for several jobs, so Jackson, streams and the generated methods of records cost far more than in a benchmark.

`many_workers.py` hides that, because its workers share compiled code. So 4 or 8 of 80 workers ran as processes of their own, with the start-up cache, on one core each. The figures are their threads' times from `/proc`, in the second job of
7 million clicks with 12,000 tasks per stage, on a loaded machine. Virtual threads also write the output files, about 100 ms. Every output was verified.

## CPU time

| Build | Virtual threads and their timer: ms per worker | Context switches |
| --- | --- | --- |
| Before | 1,121 to 1,199 | 13,600 to 15,200 |
| First step, in another series | 1,035 to 1,091 | 8,000 to 9,200 |
| Both steps | 679 to 740 | 5,600 to 6,000 |

| Step | Changes, which were not measured separately |
| --- | --- |
| First | Requests in a binary encoding and segment lists as flat arrays. Explicit `equals` and `hashCode` of ids. Prefetches and relays wait for events, where they polled every 20 and 5 ms. One thread checks all blocked reads, in place of a socket timeout of 100 ms. A response is parsed in its read buffer |
| Second | The last stage's two inputs from one shuffle share a prefetch, which halves their requests. No stream per slice, and no second checksum in a relay. Waits for a request arm no timer |

| Not adopted | Virtual threads' time | Reason |
| --- | --- | --- |
| One carrier thread in place of 16 | 7 to 15% less | One blocked file read would stop all serving |
| Two or four carriers; `jdk.pollerMode=1` | Within the noise | |
| Compiling the transport's packages early, by `CompileCommand` | 15 to 30% less | The compilers took 500 ms more in that job, for 130 saved |

## When to ask

The traces of 400 workers showed four waits that no amount of CPU time explains.

| Observation | Change |
| --- | --- |
| Idle readers of the wide shuffle asked each source before its last batch, and so again after the seal: 732 requests for 400 sources. The second round took up to 1.3 s | The segment list says whether a source has further batches. Such a source is asked only for 512 KiB |
| An owner asked each relay for half of its part, idled through the producer's tail, and asked all 19 again after the seal: 0.1 to 0.3 s per stage | It also asks once about one source per column is unlisted. A half below 128 KiB gets no request of its own |
| The join fetched the orders after its start, because the deduplication's owners had prefetched other ranges. So did 252 workers with the draw's rows in the credits stage: 0.3 s each | The leader commands a second prefetch |
| The same six relays answered last in every stage, in a mean of 230 to 350 ms against the median relay's 91. Most were in the slowest quarter of the workers | The grid takes the fastest 85%. Exchanging only the slow ones keeps most connections |

On 100 machines, with the first of these changes at 128 KiB, the draw's output took one request per source in place of two (160 with those of stolen batches, against 223).
In the same run the server's share of the profile fell from 453 to 180 samples of 10 ms on eight workers, and the client's from 230 to 100; the plan had also lost one shuffle.

All changes then ran on 400 machines, **together with those to the plan, the scan's owners and the store, and on VMs with less steal time.** So the counts are solid, and the times are only an upper bound of this entry's gain.

| Per worker | 0.4.0 | New |
| --- | --- | --- |
| Requests for the wide shuffle | 732 | 447 |
| All shuffle requests, of which the new plan and owners saved about 390 | 1,440 | 730 |
| Median wait of the first batch, ms: deduplication; join; last touch; credits | 1,053; 390; 99; 328 | 289; 67; 31; 93 |
| Virtual threads, CPU s; they also serve the store's requests | 4.3 | 1.5 |

With `shuffle.relay_threshold=512k` the job took 27.9 s against 26.1. **It was a wrong guess that relays would win for the wide shuffle.** The choice of relays has no measurement of its own.

## Idle paths

The cluster's documentation says that beyond 256 machines, a packet to a peer that was idle for 30 s can be delayed by seconds. The wide shuffle meets every peer once per job.
Its requests of five or more segments before the seal took a median of 84 ms to such a peer, and 48 ms to another; those of one segment took 38 and 20 ms.
Idle connections sent a keepalive every 20 s, which is 80 packets per second on each of 400 workers. **It [gained nothing](time-table-0.4.1.md#changes) there, and was removed.** With it and all other changes, those requests took a median of 47 ms,
and a machine was busy outside the worker's process for 5.3 s per job in place of 8.8. Machines without traffic had 8% system time, against 6.5% on the earlier cluster.

## Not built

| Idea | Reason |
| --- | --- |
| A stolen batch reads from its owner's cache, with one request in place of 400 | The owner is the slow worker, and sending a megabyte costs it about as much as processing it |
| Segment files that stay open between requests | Opening is 0.6% of the process on 100 workers, and a deleted file would be noticed later |
| Fewer copies of large transfers | In `large_shuffle.py` with a prefetch to disk, the exchange takes 2.3 ms per MB, and 60% of that is the kernel's reads and writes |

## What stands in the way

In release 0.4.0, during the wide shuffle, the cores of 400 workers were 95% busy or stolen, and the process had only a quarter of their time. The rest is the kernel and the tunnel, for 81 MB each way and one request per pair.
The deduplication's first batches still wait about 0.3 s for the last source, which must send its output to every owner.
Every read of a small shuffle still handles one slice of each segment, so its cost per worker grows with the cluster. Only a relay that merges its sources' rows would end that.
