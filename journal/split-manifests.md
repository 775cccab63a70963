# Split manifests

## Problem

`TableScan` held its files, and the plan is logged and sent to every worker. At 500,000 files the main job's log entry had 116 MB,
which the leader would send 400 times. Each batch summed the sizes of all files, and the consistency record listed them again.

## Result

`benchmarks/scale/planning.py` on S3-like storage; directory, then Iceberg. A heap is the whole live heap during the main job's first stages.

| Build, files | Log, MB | Leader, MiB | Its largest heap after any collection, MiB | Worker, MiB |
| --- | --- | --- | --- | --- |
| 0.3.0, 500,000 | 116; 103 | 290; 373 | 944 to 1,361; 996 to 1,164 | 504; 466 |
| Now, 500,000 | 0.024 | 26; 47 | 186 to 256; 97 | 29 |
| Now, 2 million, with `-Xmx1g` | 0.024 | 27; 57 | 550; 722 | 30 |

The largest heap includes garbage that a young collection leaves. It still grows with the files, because planning holds their encoded blocks.

The main job on 4 million realistic clicks, which needs no manifest, took 20.6, 24.3 and 24.6 CPU seconds warm before this work (`b96a5420`), and 22.6, 20.4 and 21.3 after it
(`3442009e`). The machine was too loaded to compare wall times.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Form while planning | Prefix-coded blocks of 256 files, which are also the manifest's parts | Objects: about 290 bytes per file, and as much again for the listing (calculated), exceed 1 GiB at 2 million |
| Small jobs | Up to 256 KiB of blocks stay in the plan | Always a manifest: two PUTs and two GETs in sequence, about 0.26 s at the proxy's mean latency |
| Ownership | An owner record in the state directory, the manifest, and then the job's log record | Logging the job first leaves a job without input after a crash. A directory per epoch fails if clusters share `--checkpoint-directory` |
| Address | The index's SHA-256, below the job's root | A URI does not follow a moved state directory |
| Shared delete files | One part per group | Repeating a table-wide group in each block is quadratic |
| What a commit reads | A copy beside the table, as JSON Lines | Another process finishes a transaction without the job's state, and users should be able to read a record's inputs |

## Limits

- A pending job with a query keeps its old root when the state directory is moved, and then misses its manifests.
- `DELETE`, `UPDATE` and `MERGE` hold a map from URI to file key while they are planned.
- `verify` does not read the copied input lists.
- The simulator does not model manifests, and the inputs of `bin/fault-test` are too small to get one. `SplitManifestTest` covers a failover, a crash before the log record, and damage.
