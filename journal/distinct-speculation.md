# Deduplication without the wide columns

## Problem

The first scan of the main job decompressed every URL only to hash it: 41 of 170 CPU s, and two thirds of the bytes that the scan reads from the store. The last stage reads the URLs again anyway.
Rows that agree in an identifier, a timestamp and five further columns almost always agree in the URL too, but the SQL does not say so.

## Designs

| Design | Verdict |
| --- | --- |
| Read the URLs of only the candidate duplicates | Exact, but 5% of the rows touch every page |
| Let the last stage divert the candidates to a small exact deduplication | Exact only for rows that neither draw nor match. Two distinct clicks would need two draws |
| Omit every column that no operator reads, and the digest too | The shuffle would shrink by 28%. But rows that agree only in their join keys are common, so the job would often restart |
| **Omit only text columns of 64 bytes or more, and compare the dropped rows in the last stage** | Built |

| Question | Choice | Rejected |
| --- | --- | --- |
| How are two rows in different tasks compared? | One adds a hash of (duplicate's id, omitted values) to a sum per batch, and the other subtracts it. The leader requires zero at the seal | A further shuffle, which a stage that writes files cannot have |
| Which hash? | SHA-256 of the keyed digest | The digest alone is linear in the id and the value, so two pairs that swap their URLs cancel. A test has that case |
| What happens after a refutation? | The first scan and its consumers restart. Only attempt 1 omits columns, so a new leader needs no further state | Planning again: the log does not have the request |
| When is it tried? | If the product of the other keys' estimated value counts reaches the square of the row count | A sample stage, which finds only systematic differences, and delays the scan |
| How does the next night avoid a restart? | A property of the output table, which the planner loads anyway | Job history, which a standalone run lacks; the snapshot summary, which expires after days |
| A `LIMIT` above the lookup | Not speculated, since the sum needs every row | |

## Measurements

26 million realistic clicks, three warm workers of four cores on a heavily loaded machine; task CPU s, two alternating rounds, outputs verified.

| `distinct.speculation` | First scan | Find exceptions | Last stage | Job |
| --- | --- | --- | --- | --- |
| `never` | 41.5 | 15.4 | 87.2 | 170, 182 |
| `auto` | 22.8 | 17.5 | 85.8 | 159, 158 |

The check's cost in the last stage was below the noise. The 0.6 million additional rows for survivors and their extra column cost 9 MB of shuffle.

With one added row that refutes it, the job took 201, 210 and 193 CPU s, against 119, 108 and 90 with `never`, on two workers of a loaded machine. So a refutation costs 1.9 times the exact job.

## The short digest

On 400 one-core VMs, serving and fetching took 29% of the workers' CPU time. A row of the first shuffle had 57 bytes, of which the digest had 16, and 24 beyond 48 billion rows.
It also covered both identifiers and the timestamp, which the shuffle has anyway.

| Design | Verdict |
| --- | --- |
| No digest | Rejected above: rows that differ only in a narrow column would refute it |
| A shorter digest as the only key | Any two rows can collide, so it needs 58 bits for 26 million rows, and 84 for 240 billion |
| **Compare the shuffled keys directly, and digest the others** | Built. Only rows that agree in the shuffled keys can collide, and the lookup compares all other keys of each dropped row |
| Shuffle a hash of the visitor, and read the exceptions' keys again | Not built. It saves about 21 bytes per row, and reads about 35 from the table |
| Omit the keys of rows whose visitor has no order | Not built. At 30 TB the filter of those visitors has several GB |

The digest has 16 bits more than the logarithm of the pairs that can collide. Those are all pairs, divided by the square root of the estimated value count of the shuffled keys, and by at most the row count.
Partition keys are not counted, since one visitor can have half of the rows. That gives 40 bits for 26 million clicks and 53 for 240 billion. A wrong estimate costs a restart, never a row.

| Change, on 7.8 million rows | Its own gain |
| --- | --- |
| The short digest | First shuffle 446 to 359 MB |
| It omits the shuffled strings | Digest 0.98 to 0.41 CPU s, in the profiles of two series on a loaded machine |

## Noticing a refutation early

The sum is complete only after the whole output is written. It remains the proof, and two cheaper comparisons now usually come first.

| Design | Verdict |
| --- | --- |
| **Compare a pair whose rows are close together in one batch** | Built, as a table of 16,384 slots in which later rows replace earlier ones. The batch fails with `UNEQUAL_DUPLICATES`, which restarts the stages like a data error |
| **Each batch reports a few pairs, and the leader compares them** | Built. A batch has one slot per four tasks, and at least four. Each keeps its least hashed id, so both sides tend to choose the same pairs. It finds a difference that a few percent of the pairs have |
| Sums per pair of tasks | At 30 TB two tasks share about two pairs, so those sums are the pairs themselves |
| Sums per pair of task ranges | Owners run all ranges at once, so each is complete only near the end |
| Compare all pairs before the last stage | It decompresses every URL, which is all that the speculation saves |
| Read the URLs in one of 256 tasks of the first scan | It would bring a frequent difference from 1.4 to about 1.05. But it costs each job about 0.4%, and a table is refuted at most once in 90 days, so it breaks even |
| Repair only the affected rows | The draw restarts, and its attempt tag is in every output row |

The repeated scan also keeps [its owners](lookup-prefetch.md#keeping-the-stores-busy), which have cached the table.

5.25 million generated clicks (723 MB), three one-core workers and two MinIO servers on a loaded machine; one run each. The three exact jobs of a build took 17.8 to 28.0 CPU s of the workers in 0.4.0, and 17.2 to 20.5 now.
Each refuted job had the row count of its exact job, and the first and the last also its checksum. In the second, equal click ids with different draws make the credits random.

| Unequal pairs | Workers' CPU s, 0.4.0; now | Over the median exact job | Refuted after s | GETs, MB | PUTs, MB |
| --- | --- | --- | --- | --- | --- |
| 266, from one changed URL in 1,000 | 41.5; 27.4 | 2.0; **1.45** | 7.6; 3.9 | 1,463; 789 | 1,183; 490 |
| 24,500 appended copies, far from their originals | 36.6; 25.5 | 1.8; **1.35** | 7.2; 3.4 | 1,563; 813 | 1,184; 502 |
| One appended copy | 32.2; 35.2 | 1.6; 1.9 | 6.2; 6.5 | 1,560; 841 | 1,182; 979 |

The third row's CPU times differ by noise, and by the writer's denser files, which have made the repeated stage more expensive.
**A few unequal pairs whose rows are far apart still cost the whole last stage.** Finding one takes the URLs of two thirds of the rows on average, whatever the bookkeeping.
The comparisons are within the 0.4% of a worker's CPU time that hashing the pairs takes on 100 VMs.
