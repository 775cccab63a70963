# Subpartitions

All figures come from a VM with a load average of 70 to 280 on 32 cores. Two builds ran simultaneously on four cores, each as one warm worker, so compare only within a row.
The input is about 7 million valid realistic clicks with short URLs, and times are the task CPU s of the stage that finds [exception rows](exception-rows.md), from the last two of three or four rounds.

## Problem

At 30 TB a partition does not fit in a slot. The first-row mark, the buffer and each join then spilled the same rows separately:
with 1.2 million rows per partition and 256 MiB per core, the stage read 419 MB, spilled 1,298 MB, and took over three times as long as in memory.

## Design

The task divides its shuffle inputs once, and runs the unchanged operator tree on each part. A recomputed task may have another budget, so the rows must not depend on the division.

| Divide by | Verdict |
| --- | --- |
| Further bits of each shuffle's partitioning hash | Not built. Spread rows with a NULL key can meet by chance in a task, and mark each other as exceptions. A division would separate them, and change the fingerprint |
| **A column of each input that every operator has among its keys** | Built. It is proved from the operator tree alone. A frequent key stays in one part, whose operators may still spill |

The first-row mark groups by a digest, which hides the key. The planner therefore lists the columns that the digest determines.
Only trees with a mark or a buffer are divided: a plain join streams its probe side, which a division would copy or spill.

## Measurements

| Rows per partition, heap per core | Undivided | Divided |
| --- | --- | --- |
| 1.2 million, 256 MiB | 8.31, spills 1,298 MB | 4.80, spills 695 MB |
| 1.8 million, 1.5 GiB; the input exceeds the buffer's share | 3.77 | 3.15 |
| 0.36 million, 1.5 GiB | 1.89 | 2.62 |
| 0.72 million, 1.5 GiB | 1.73 | 2.31 |
| 2.4 million, 5 GiB | 1.92 | 2.58 |

Keeping the key's hash with the divided rows, so that the joins do not format and hash it again, gave 4.11 to 3.93 in the first case and 2.75 to 2.72 in the second.
The last three rows include that change. With the final threshold, the first case took 6.66 undivided and 3.84 divided.

**The wrong guess** was that large partitions miss the cache. The first version divided every input above 32 MiB. But an undivided partition of 2.4 million rows costs no more per row than one of 0.36 million,
presumably because bit filters keep most rows out of the hash tables. The division costs about 90 ns per row, so it now starts at half of the budget.

## Not improved

With 20,000 partitions, the largest method outside the Parquet reader and the last stage has 4% of the key path's 6.4 s. The shuffle writer has 1.3 s, of which parsing identifiers takes 0.3 in loops that are already vectorized.
Running several tiny tasks as one would remove the fixed costs per page, but each output row's task must then be recovered for its fingerprint. That was not built.
