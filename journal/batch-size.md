# Batch size

Large batches leave slots idle at the end of a stage and lose more work per kill. Small ones fragment reads. Each batch
takes a fixed share of the pending work, down to a floor that keeps slices readable. Simulated medians for 30 TB on 400
workers, at 240 and 1,250 MB/s per worker:

| Batches in the job | No fault | 5% killed, spread over 10 minutes | Store requests with kills, millions |
| --- | --- | --- | --- |
| About 41,000 | 1.34, 1.58 | 1.51, 1.91 | 1, under 1 |
| 168,667 (chosen) | 1.21, 1.13 | 1.24, 1.39 | 5, 2 |
| 307,095 | 1.21, 1.11 | 1.23, 1.54 | 13, 10 |

Sizing by bytes alone failed on a CPU-bound job on real machines: a stage took 547 s for about 470 s of work per worker.
Batches are now also capped at 20 s of measured time. That job was not rerun afterwards.
