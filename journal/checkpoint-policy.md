# Checkpoint policy

## Problem

With 5% of 400 workers killed every 10 minutes, no stage of the 30 TB job finishes between two losses, so rollback
alone never ends. Copies fix that and cost network and store bandwidth. The questions were which stages to copy, where
to, and how to read the copies.

## Method

The timed simulator runs the production scheduler. Its stage costs are scaled from this run of 100 million clicks on
4 x 4 cores with compiled code:

| Stage | CPU s | Read | Written |
| --- | --- | --- | --- |
| Scan clicks | 36.0 | 3,507 MB | 3,178 MB |
| Deduplicate and salt | 34.4 | 3,415 MB | 3,179 MB |
| Scan orders | 1.5 | 246 MB | 210 MB |
| Join | 9.5 | 2,199 MB | 262 MB |
| Last touch | 1.7 | 261 MB | 154 MB |
| Outer join and write | 43.3 | 3,330 MB | 2,636 MB |

All 30 TB figures are simulated: 400 workers of 16 cores, 60,000 tasks per stage, a store that serves 50,000 requests
per second. They are multiples of the time without faults or checkpoints, as median and worst of three seeds. A miss
is a failure, or more than three times that time.

Links of 240 MB/s and a store of 200 GB/s: 1,337 s without faults or checkpoints.

| Policy | No faults | 5% at once per 10 min | 5% spread over 10 min | 3% per hour |
| --- | --- | --- | --- | --- |
| No checkpoints | 1.00 | miss | miss | miss |
| `auto` (default) | 1.21 | 1.23 / 1.24 | 1.24 / 1.25 | 1.22 / 1.23 |
| All stages | 1.21 | 1.24 / 1.24 | 1.24 / 1.25 | 1.22 / 1.23 |
| All stages, on peers | 1.42 | 2.36 / 2.59 | 2.71 / 2.92 | 1.95 / 2.05 |
| Random stage only | 1.18 | 1.27 / 1.28 | miss | 1.27 / 1.29 |
| `auto`, direct reads only | 1.21 | miss | miss | 1.22 / 1.26 |
| `auto`, 1 MiB slices | 1.34 | 1.37 / 1.39 | 1.51 / 1.52 | 1.36 / 1.37 |
| `auto`, 1 KiB slices | 1.21 | 1.23 / 1.24 | 1.23 / 1.23 | 1.21 / 1.21 |

Links of 1.25 GB/s and a store of 400 GB/s: 305 s without faults or checkpoints.

| Policy | No faults | 5% at once per 10 min | 5% spread over 10 min | 3% per hour |
| --- | --- | --- | --- | --- |
| No checkpoints | 1.00 | 1.15 / 1.54 | miss | 1.52 / 1.74 |
| `auto` (default) | 1.13 | 1.34 / 1.35 | 1.39 / 1.47 | 1.18 / 1.37 |
| All stages | 1.33 | 1.36 / 1.39 | 1.38 / 1.39 | 1.34 / 1.35 |
| All stages, on peers | 1.27 | 1.33 / 1.76 | 2.18 / 2.62 | 1.34 / 1.36 |
| Random stage only | 1.13 | 1.16 / 1.35 | 1.68 / 1.69 | 1.16 / 1.18 |
| `auto`, direct reads only | 1.13 | miss | miss | 1.20 / 1.33 |
| `auto`, 1 MiB slices | 1.58 | 1.58 / 1.71 | 1.91 / 1.93 | 1.56 / 1.70 |
| `auto`, 1 KiB slices | 1.11 | 1.35 / 1.52 | 1.54 / 1.59 | 1.17 / 1.31 |

## Direct reads do not scale; restore onto everyone

The starting design had readers use a checkpoint directly, because restoring a dead worker's segments onto one
replacement takes minutes. The first simulation missed P5 outright with it. Every reading batch sends requests for
every dead segment: after 10 kills that is 1,500 segments x 30,000 batches x 2 requests, half an hour at the store's
request rate, and more workers die meanwhile.

The mistake was "onto one". Spread over 400 links, a dead worker's 68 GB take under a second of each. So from 64 slots up,
each needed checkpoint is downloaded by the next worker in turn, and direct reads only bridge the gap. With spread kills
at 240 MB/s:

| Change | Time at 50,000 requests/s | Store requests | Time at 5,000 requests/s |
| --- | --- | --- | --- |
| Direct reads only | Stage 2 unfinished at 3,500 s | 213 million by then | |
| Restore onto all workers | 1,762 s | 21 million | 2,523 s |
| Smaller and movable batches at a stage's end, two tiers | 1,661 s | 15 million | |
| New readers wait while more than 16 restores run | 1,662 s | 4.9 million | 1,838 s |

The last step came from a regression test on a slow store. Waiting is nearly free, because the restores need the same
links as the readers.

A later regression run showed a second source of requests. A stage was freed on the workers as soon as it was checkpointed, so a
repair of its consumer read all of its segments from the store. Local segments now stay until the consumers are checkpointed too:
3,363 s became 1,986 s on 40 workers with a store of 500 requests per second.

## All stages against nondeterministic stages

Copying only the random stage is cheaper while losses are few. With many, each repair stalls all readers and needs
repairs of its own inputs. On 10 Gbit/s links it won at one expected loss and lost at ten; at 240 MB/s and four losses it
lost narrowly. So `auto` has two thresholds, 0.1 and 2. On a small cluster one loss takes a large share of all output, and the
second threshold falls to a tenth of the workers.

The first estimate of a job's duration came from the planner's bytes alone. A CPU-heavy 30-minute job was taken for a short one
and copied nothing until its first loss. The estimate now also extrapolates from the completed share.

## The store against peers

Both are built; `checkpoint.target=peer` selects the second. A peer copy uses two links where a store copy uses one, which
matters when the network is the limit. A burst of 20 kills among 400 hits two neighbours of the ring in about 62% of cases,
and the rollback then costs more than all copies saved. On one machine, the store and peers cost the same within the noise
of a loaded machine: 11.5 s without checkpoints, 11.3 s with the store and 12.3 s with peers, one run each. The store became the
default of release 0.1.0.

## Measured speeds

On 100 one-core VMs, copies in a slow store cost 60% and copies on peers 5%. On 784, one burst of kills made every later job copy all
stages to that store. The rule knew neither the store's speed nor that a burst stalls readers only once. The figures below are simulated,
on 400 workers: *slow links* and *fast links* as above, and a *slow store* of 60 GB/s behind links of 1.25 GB/s. They are ranges over two
to eight seeds, each after the changes above it.

| Change | Result |
| --- | --- |
| Release 0.1.0 | Spread kills: 1.24 to 1.25 on slow links, 1.38 to 1.39 on fast links, 1.98 to 2.08 with the slow store |
| Peers get a share by the ratio of measured copy times; copysets; outages in place of losses | Slow store 1.29 to 1.34; fast links 1.30 to 1.34, and with bursts 1.14 to 1.18 (was 1.34 to 1.35). Slow links got **worse**: 1.26 to 1.29 |
| The store's backlog divided by its throughput counts too; stages of negligible size stay in the store | Slow store with bursts 1.22 to 1.23 (was 1.32 to 1.36); slow links 1.25 to 1.27 |
| Eight probes per wave in place of one segment in 64 | Slow links without faults 1.215 (was 1.228) |
| The first outage counts as a half, not as none | Fast links 1.26 to 1.31, but 1.39 and 1.51 on two seeds |
| Nondeterministic segments leave the store only above 1.5 times their computation, not 0.5 | Fast links 1.26 to 1.31 on all eight seeds |

- **Latency alone reacts too late.** The first wave holds half of a stage's bytes and ends at once, so all of it is routed before one slow
  copy has finished. The backlog is known at the moment of each request. Its divisor, the observed throughput, is a limit only if the store
  was the bottleneck, so it is used only after the store has been 1.5 times slower than peers.
- **One copy on a peer is a poor checkpoint for a small stage.** A burst takes both copies of a few segments, and their repair fails every
  reader. That was the loss on slow links.
- **Bulk copies mislead.** After a rollback all older segments are copied at once and queue on their workers' links. A store of unlimited
  speed then looked 30 times slower than the computation, and the job took 2.17 in place of 2.00. Ignoring all bulk copies cost the fast
  links their early signal (1.33). They are now timed only when peers are measured too.
- **Copysets.** A burst of 20 among 400 takes a pair of ring neighbours in 62% of cases, three ring neighbours in 4%, and one of 133 fixed
  sets of three in 1.4%. Deterministic segments are spread over all workers instead: losing both copies costs a small repair, and a fixed
  neighbour would serve twice the reads after each loss.
- **The window before the second copy is real.** With the slow store, one seed killed two members of a set 30 s apart and rolled back: 1.42.
- **The second copy has a price.** With `checkpoint.target=peer` on all stages, the job without faults went from 1.42 to 1.78 on slow links and from 1.27 to 1.56 on fast ones.
- **The simulated clock starts at 0, and a real one does not.** A leader that took over a running job measured throughput since the epoch, and sent nearly all copies to peers.
  A fault run on real processes found it.
- `checkpoint=always` stays in the store, because users choose it to rule out rollbacks.

On real machines (20 one-core workers, 6 stores, 100 million clicks, a kill every 12 s, replaced after 2 s, commit d71f1db), the job took 24.8
and 25.8 s without kills or checkpoints, 36.5, 35.9 and 39.4 s by default, and 33.0, 39.7 and 40.0 s with `checkpoint.target=store`. A copy took
0.3 to 0.6 times the computation to a peer and 1.4 to 1.6 times to the store. **No gain is shown there:** those machines spend 1.3 CPU seconds on
each 80 MB that they send or receive, so two peer copies cost as much as one slow upload. The rule measures time, not CPU. It has not run on 100 machines.

## Readers that start just after a kill

A worker that vanished 0.1 s into a stage was suspected 1.5 s later. By then all 640 slots had started batches, each of which read all of its
segments from the store: 285,000 requests and 1,986 s on 40 workers, where other seeds took 1,630 s. The leader now restarts the batches that began
after the worker's last message, since they have fetched nothing from it and lose at most the suspicion timeout: 1,630 s. The timed model now also
returns the store requests of a cancelled batch; without that correction the run takes the same time and counts 15,000 requests.

## One comparison in place of the tiers

The sections above describe the rules up to 0.2.0. They had 21 constants, and counted losses without looking at sizes. On 60 test VMs, copying the
random stage cost 1.20 times the job without any fault. With late materialization the stages differ tenfold (58, 43 and 6 bytes per click), so no tier
fits: the narrow last shuffle protects half of the job against a rollback for almost nothing, and the tiers copied it last.

Each stage is now copied when expected outages x delay of one > time of the copy. Nine constants remain: the prior rate, the outage window and the
history's length; the latency of a copy and the least store throughput; the window and the request size of the upload meter; the copyset's size and the
rollbacks that peers may cost.

All figures below are simulated. **The model is not calibrated against VM runs:** against runs of earlier releases it is off by -20% to +26%. It now has disks,
request costs, S3's limits per prefix and the seven stages of the realistic job. Its CPU time is an estimate of 280 s per 100 million clicks, less than
half of what one machine measured with compilation and garbage collection. Cells are the median and the worst of three seeds, or one run.

| Cluster | Rule | No faults | 5% at once per 10 min | 5% spread | 3% per hour |
| --- | --- | --- | --- | --- | --- |
| Fast links, 283 s | Tiers, one prefix | 1.13 | 1.14 / 1.25 | 1.22 / 1.33 | 1.18 / 1.20 |
| | Comparison | 1.01 | 1.06 / 1.20 | 1.11 / 1.11 | 1.06 / 1.20 |
| | All stages, store | 1.14 | 1.16 / 1.18 | 1.21 / 1.27 | 1.18 / 1.20 |
| | All stages, peers | 1.19 | 1.22 / 1.25 | 1.32 / 1.35 | 1.19 / 1.21 |
| Slow links, 965 s | Tiers, one prefix | 1.10 | 1.13 / 1.13 | **1.15 / 1.15** | 1.11 / 1.11 |
| | Comparison | 1.10 | 1.11 / 1.13 | 1.23 / 1.24 | 1.10 / 1.11 |
| Slow store, 1,476 s | Tiers, one prefix | 1.04 | 1.08 / 1.09 | **1.11 / 1.14** | 1.05 / 1.06 |
| | Comparison | 1.02 | 1.09 / 1.09 | 1.27 / 1.27 | |
| | Comparison, store only | 1.09 | 1.65 | 1.27 | |
| Fast links, disks of 500 MB/s and 16,000 IOPS, 758 s | Comparison | 1.06 | | 2.22 | |

The targets were 1.08 without faults and 1.2 / 1.4 with them. The gain of the 16 prefixes was not measured by itself, and the model assumes that S3 has
already given each a partition.

A model of 60 one-core VMs (69 s) that have seen no loss takes 1.00 without faults under both rules. With three silent losses every sixth of the job it
takes 1.12 / 1.13 over five seeds (tiers: 1.09 / 1.19 over three), without a rollback. With one such burst per job, four of five seeds roll back: 1.44 / 1.63
(tiers: 1.62 / 1.63). That is the price of the prior, at which such a job expects 0.03 outages.

### Options

*Small* is 3 TB of short rows on 40 workers with a store of 5 GB/s, the worse of two seeds; the tiers took 1.12 without faults and 1.26 with bursts.

| Option | Result | Outcome |
| --- | --- | --- |
| A rate that decays over 30 minutes | By arithmetic, a quiet half hour dilutes a new outage to 0.03 expected in a 50 s job | Replaced by the highest recent rate |
| Count a stall for every outage while a stage exists | The VM model copied the scan: 1.22 / 1.26 with frequent losses. Counting stalls only while consumers run: 1.10 / 1.12 | Replaced |
| Accept random batches before their copy when the store lags and outages are rare | Small: a rollback on both seeds with bursts, 1.61 against 1.33. Without faults 1.18 against 1.17, because the backlog then delayed the next scan | Deleted: **the random stage's copies stay on the critical path** |
| Leave the mandatory copy out of a rollback's cost | Small, store only: no copy, a rollback, and a miss at 3.0 whose cause was not found. With it 1.55 | Included |
| The peers' share from a cost model of both targets | Small: 1.17 and 1.33. The measured stage time already includes the peers' cost, so it counted twice | Replaced |
| The share that the store cannot take while the stage runs | Small: 1.09 and 1.23, but peers were used with a fast store too, because the first batches understate a stage | Kept with the next line |
| Start only once the backlog would outlast the stage | Small: 1.10 and 1.27; no peers with a fast store | Chosen |
| No peers | Small: 1.55 with bursts; slow store 1.65 against 1.09 | Peers stay. Probes, their meter and the per-class thresholds are deleted |
| No term for repairs that prolong the consumers | Slow links, spread: 1.47 and 1.61, with the scan uncopied | Replaced |
| A stall of one batch's CPU time, not its wall time | The same: 1.80 and 1.81 | Rejected |
| That term from the forecast of the remaining time | One recent outage made it infinite: small 1.80, VM model 1.40 / 1.49 | Rejected |
| That term from the whole job's rate, with stalls of one task | Slow links 1.44 and 1.51, VM model 1.21: some narrow stages stayed uncopied | Rejected |
| The same, with stalls of one batch | Slow links 1.23 / 1.24 | Chosen |

Two of the model's own faults looked like faults of the rule. The last stage counted as fetching for its whole scan, so every loss failed its readers
(1.91 with the slow store; 1.09 after this and the later changes). And restores queued behind whole batches of direct reads, and added their latency to their transfer time.

### What is worse

Both regressions concern the scan's copy under spread kills. Throughput alone does not show whether the links or the store limited the scan, which the probes did.

- On slow links that copy is nearly free, since the scan leaves the uplinks idle. The rule prices it at 39% of the scan and starts it only after 285 s.
- With a slow store it goes to the store, at 220 s, while the tiers could give it to peers.

The result on slow disks was not investigated, and the tiers were not run there.

## Copies from the first job

### Problem

With a prior of 3% per hour, a one-minute job on 60 VMs copied nothing. A link that dropped to 25 Mbit/s then cost 1.99, and a first loss a rollback.
The copy was priced at the store's whole transfer time, although the store is idle during the joins.

### Changes, and what each gave

*VM* figures are single runs of 220 million clicks on 60 one-core VMs, without the time of planning, against 64.3 s with `checkpoint=never`; outputs were verified.
*Model* figures come from the timed simulator, which changed three times during this work, so only the two sides of one row can be compared.

| Change | Before | After |
| --- | --- | --- |
| The prior is P5's rate, with the weight of an hour; a nondeterministic stage counts its exposure until its last descendant ends | Model, one burst per job: four of six seeds roll back, 1.41 to 1.65 | None does, 1.04 to 1.08. No fault: 1.00 to 1.04 |
| With that, one upload prices a stage, and peers hedge late uploads | Model: links of 10 and 25 Mbit/s 3.8 and 2.06, stops 1.6 | 1.08, 1.08, 1.07. **VM: no fault 1.07, 10 Mbit/s 1.09, stops 1.09** |
| Wait for the last copies wherever peers can take them | Model with a 2 s random stage: no fault 1.12, 25 Mbit/s 2.2 to 2.4, stops 1.8 to 1.9 | 1.10, 1.14, 1.15 |
| Accept the last batches before their copies, if only the store may take them | Model: no fault 1.11 and 1.08, 25 Mbit/s 1.14 and 1.10 (two plans) | 1.07 and 1.04, but 1.36 and 1.12 |
| A slow holder uploads nothing that a peer has or is copying | Model, with early acceptance: 25 Mbit/s 2.79, 2.43, 2.41 | 2.44, 2.22, 2.34 |
| Peers copy a scan that the store limits, after a probe of each target | 30 TB, slow store: no fault 1.16, spread losses 1.25 | 1.03, 1.12 (before the probe of the peers was added) |
| Restore checkpoints on clusters of any size, and retry | VM, silent losses: 14,206 direct reads in the last stage. All faults together: 143,761 in one stage, cancelled at 262 s | 2,920 in the last stage. The job was no faster (107 s against 96 s, with 27 losses against 21) |

Readers that leave a slow link to the upload have a scripted test; their gain was not measured alone.

### Store or peers

| Target of the random stage | Its time on VMs | Job |
| --- | --- | --- |
| None | 8.4 s | 1.00 |
| The store, with hedges on one peer | 11.3 s | 1.07 |
| Two peers | 17.3 s | 1.18; a VM was preempted around then |

The store-only run was lost with a store VM, and one peer alone was not run. Links limit this stage, so each pass over the network costs about 4 s. Hence the default is now one
copy on a peer. The second is made once outages take several workers: without it, four of ten model runs with frequent bursts rolled back, against two of thirty with it.
Those two are not explained; a burst can take both holders before the second copy is complete. The rule that let peers cost two rollbacks is deleted.

### What failed

- **Accepting early by expected value.** Waiting a second costs a second, and not waiting costs rate x rollback, which is 0.1 s at the prior. But the copies and the consumers share the same links, so
  nothing was gained, and a fault in that window tripled the job. The rule now applies only without peers.
- **Pricing a repair by its CPU time** kept the scan uncopied on slow links. Each loss then cancelled readers whose batches were longer than the time between losses, and 30 TB did not end within three
  times its time. The wall time of a batch is back in that term.
- **Twice P5's rate**, to cover gray failures, copied the scan on fast links (1.13 without faults) and into a slow store (2.0 with losses). A slow worker now counts as an observed outage instead.
- **Inferring the bottleneck from uploads alone** sent the scan to peers on slow links: 1.44 and 1.34 with spread losses, against 1.25.
- **Ending the readers' wait when no restore has finished for a lease** let them flood a slow store, and two `ScaleTest` jobs did not end.
- **Extrapolating from broadcast stages** forecast 4,774 outages on a quiet cluster. Stages with fewer tasks than slots no longer count.

### Still missed

- **30 TB on links of 240 MB/s: 1.22 without faults and 1.30 with spread losses** (targets 1.08 and 1.2; one seed). The scan's copy is no longer the cause: on 100 workers it prolongs the scan by 0.4%. The random stage's output needs
  90 s of all uplinks, 9% of the job, and the prior demands that copy. Hedges, needless duplicates of held batches and the copies of later stages add the rest.
- The same study gave 1.05 and **1.31** on fast links, and 1.05 and 1.13 with the slow store. Its hardware is that of the tables above; [performance](../docs/performance.md) has the later runs on three seeds.
- **Silent losses on VMs: 1.5 to 1.65** (target 1.3), without a rollback. The last stage takes 33 to 40 s in place of 20 s: lost workers take their input caches with them, and their replacements start cold.
  All faults together take 2.3 (target 1.6). In these runs the scan was copied at its very end, just when a repair needed the store; the comparison now leaves out the outages during such a backlog.
- A stage that is copied only after its probe has accepted its first wave without copies. A link that slowed in those 2 s cost 1.8 in the model.
