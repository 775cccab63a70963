# The pilot

## The problem

The plan of the main job depended on guesses. `CAST(click_ts AS DATE) >= ...` was taken to keep 33% of the rows and kept 93%. `LIKE` was taken to keep 10%, a computed string to have 24 bytes,
and every key to be even. An underestimate selects the plan that shuffles every URL, or broadcasts a large input.

Two plans also undid the job's salt. A dimension above 256 KiB made the salted view's partitioning `campaign_id`, and hot visitors from a `HAVING` made the deduplication's `visitor_id`.
At 30,000 partitions of 13 million clicks, one task had 490,417 or 245,698 rows.

## Without a sample

| Change | Effect |
| --- | --- |
| A comparison of a cast, `to_date`, `year` or `date_trunc` is estimated as the range of its column that pruning derives anyway | The date filter is estimated within 0.1 of 30 days, and gets exception rows |
| `HAVING count(*) >= k` keeps at most 1/k of the rows. That is a bound, not a guess | The hot visitors are broadcast: the largest task has about 125,000 rows |
| An explicit partition count makes the sample of frequent keys finer | The largest task of those two variants has 7,263 and 7,667 rows |
| A shared view ranks its readers' keys. A join that can broadcast counts last, and by the size of that input | `dimension_left`: the largest task has 4,180 rows |

Two simpler rules for shared views failed. Ignoring the keys of every join that can broadcast changed the original's plan at 2 million clicks, where the orders are small.
Counting rows per key missed the dimension, because the footers have no distinct count of `campaign_id`.

## Where the sample is taken

| Option | For | Against |
| --- | --- | --- |
| A first stage, followed by a revision | The leader reads no rows | Every large job plans twice or more, and waits for a stage and a log record. `explain` shows a plan that never runs |
| **During planning, by column** | The first plan is the measured one. A job without a guess pays nothing | The leader decodes pages, within the budget of its other samples |

Only the second was built. It reads 1,024 rows from each of 64 ranges, and at most 512 KiB per range and column. A column is read when an estimate first needs it.
Statistics still estimate the conjuncts that they can, and the sample is conditional on those: ranges of consecutive rows measure one day of 30 only to within 1.6 to 4.7%.
For the same reason, a value counts as frequent only if two ranges have it.

## Measurements

13 million realistic clicks (1.8 GB), one warm worker of 4 cores, on a heavily loaded machine. Bytes are repeatable; each time is one run unless it has a range.

| Job | Without the pilot | With it |
| --- | --- | --- |
| The main job with `landing_url LIKE '%utm%'` | 5,384 MB of shuffle, 37.1 CPU s | **706 MB**, 36.2 CPU s. The first stage starts 0.4 s later |
| A self-join whose build side has three `LIKE` filters | An 805 MB broadcast and a revision: 28.6 CPU s | No broadcast of it: **17.8 CPU s** |
| The original, when it still sampled its flag and its keys | The first stage starts after 0.20 to 0.26 s | After 0.30 to 0.42 s |
| The original now, which takes no sample | 0.11 to 0.13 s in release 0.4.1 | 0.10 to 0.12 s |

The first version measured every guess, and the skew of every proposed key. That read nine columns of the original for nothing. Now a flag alone, which is guessed high, takes no sample,
and a key's skew is measured only where a shuffle has a choice.

## Not replaced

The frequent keys of exception rows and of co-partitioning still come from two stages. As literals, the pilot's keys would put table values, such as visitors, into the log and the job history,
and one stage would remain to broadcast them. The sample cannot count duplicates or size a join; [revisions](plan-revisions.md) do that. Text files are not sampled.

## Features that it meets

| Feature | Rule | Test |
| --- | --- | --- |
| Errors | A failing row is kept, and a failing value or read leaves the guess | `PilotTest`, `MeasurementDifferentialTest` |
| Volatile and user functions, seeded draws | Never evaluated. A scan with row keys or addresses is not sampled | `PilotTest` |
| The planning's limit on CPU time | Evaluations run on another thread, for 5 s in all | |
| Deletes | Deleted rows are sampled too, as the metadata's row count includes them | |
| Revisions | The ranges are seeded, so a repeated planning reads the same rows | `MeasurementDifferentialTest` |
