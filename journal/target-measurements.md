# The main job's targets, measured

## Method

Tuning used other seeds, so these runs use three new variants. The machine was a fresh 32-vCPU AMD EPYC VM with 125 GiB that ran nothing else;
its host has other tenants. Every engine ran on 16 pinned cores through `benchmarks/run main_job`, with no discarded runs. Every output was verified.

## Realistic data: `f5bef6f1` against the peers and 0.2.0 (`8477a8c`)

26 million clicks. Each cell is wall s (CPU s). Rounds 1 to 3 ran Polars, DuckDB and Lineal, and round 3 then 0.2.0, Comet and Spark.
Round 4 came after the third round of all variants, in the order Spark, Comet, 0.2.0, Lineal.

| Seed | Engine | Round 1 | Round 2 | Round 3 | Round 4 | Output GB | Shuffled GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 211 | Lineal | 11.29 (155.3) | 11.22 (150.8) | 10.27 (147.6) | 9.68 (140.1) | 3.17 | 2.80 |
| 211 | Polars | 15.41 (128.1) | 9.75 (131.9) | 10.62 (144.8) | | 3.37 | |
| 211 | DuckDB 2 | 11.98 (146.2) | 9.58 (119.1) | 11.63 (131.2) | | 3.34 | |
| 211 | 0.2.0 | | | 19.25 (286.2) | 15.37 (231.2) | 3.12 | 7.37 |
| 211 | Comet | | | 29.01 (370.8) | 26.49 (340.7) | 3.03 | |
| 211 | Spark | | | 42.82 (594.9) | 38.01 (515.1) | 3.01 | |
| 214 | Lineal | 10.11 (145.2) | 9.43 (134.5) | 10.12 (145.4) | 10.84 (155.7) | 3.09 | 2.62 |
| 214 | Polars | 8.92 (123.1) | 9.11 (123.9) | 9.52 (128.2) | | 3.37 | |
| 214 | DuckDB 2 | 10.24 (115.6) | 9.98 (116.0) | 11.56 (133.9) | | 3.34 | |
| 214 | 0.2.0 | | | 15.03 (227.0) | 15.20 (229.1) | 3.15 | 7.29 |
| 214 | Comet | | | 28.16 (355.5) | 25.40 (323.2) | 3.00 | |
| 214 | Spark | | | 47.29 (636.5) | 41.30 (562.5) | 2.98 | |
| 212, `BIGINT` | Lineal | 8.19 (115.9) | 8.12 (116.1) | 7.51 (105.8) | 7.75 (110.4) | 2.71 | 1.90 |
| 212 | Polars | 9.04 (120.7) | 7.52 (98.4) | 7.59 (99.5) | | 2.92 | |
| 212 | DuckDB 2 | 7.41 (92.1) | 6.67 (83.9) | 6.88 (82.9) | | 2.89 | |
| 212 | 0.2.0 | | | 11.16 (164.8) | 11.73 (173.2) | 2.78 | 6.34 |
| 212 | Comet | | | 23.79 (279.2) | 23.66 (285.9) | 2.57 | |
| 212 | Spark | | | 32.61 (447.0) | 34.12 (465.9) | 2.52, 2.51 | |

- Spark, Comet and 0.2.0 have two rounds per variant, where the target asks for three. No single round reached 5 times Spark or 4 times Comet.
- Polars's 15.41 s was the first timed run on the machine, and has a normal CPU time. It is the only round in which Lineal leads Polars by 1.2 times.
- 0.2.0 is 2.2 to 3.1 times as fast as Spark here, but was 1.6 to 2.0 times when the targets were set, on other variants and another host.
  So the gain of the redesign is the 1.4 to 1.7 times over 0.2.0, and not the ratio of 4.2 to 1.8.
- The CPU time is 2.1 times [the floor of the late-materialized plan](late-materialization.md#what-remains), 70 s. Against the lowest estimate made before the redesign, 45 s, it is 3.2 to 3.3 times.

## `c5442654` against 0.2.0

Another fresh VM of the same type. In each round 0.2.0 ran first. Simple data is 100 million clicks of seed 215.

| Workload | Version | Round 1 | Round 2 | Round 3 | Output GB | Shuffled GB |
| --- | --- | --- | --- | --- | --- | --- |
| Realistic, seed 214 | 0.2.0 | 16.97 (255.2) | 17.09 (257.0) | 16.35 (245.9) | 3.15 | 7.29 |
| | `c5442654` | 10.75 (156.3) | 10.38 (150.6) | 10.76 (155.3) | 3.09 | 2.62 |
| Simple | 0.2.0 | 10.54 (156.7) | 10.75 (159.8) | 10.33 (153.7) | 2.64 | 6.59 |
| | `c5442654` | 11.42 (169.6) | 11.22 (167.6) | 11.22 (166.9) | 2.67 | 9.06 |
| Simple, 60,000 partitions | 0.2.0 | 11.05 (165.3) | 11.48 (172.1) | 11.03 (164.7) | 2.62 | 6.63 |
| | `c5442654` | 13.73 (205.7) | 13.40 (201.3) | 12.96 (194.2) | 2.65 | 9.11 |
| Simple, 512 MiB per core | 0.2.0 | 9.62 (143.3) | 10.09 (150.8) | 9.79 (145.2) | 2.64 | 6.60 |
| | `c5442654` | 11.79 (176.2) | 11.28 (168.4) | 11.49 (171.5) | 2.66 | 9.09 |

Simple data is slower in all nine rounds, and the ranges do not overlap. It was not profiled. There are two candidate causes: 37% more shuffled bytes,
[since the digit codec was replaced](shuffle-scale-out.md#experiment-2-throughput-per-worker-without-stores), and a start-up cache that is no longer
trained on this job. Why 60,000 partitions and small heaps widen the gap is unknown.

TPC-H at scale factor 10, in wall s. Each run is a new cluster, started by that version's `benchmarks/run queries tpch`.

| Version | Queries 1 to 22 | Geometric mean |
| --- | --- | --- |
| 0.2.0 | 1.12 0.59 0.79 0.42 0.73 0.29 0.94 0.72 1.14 1.00 0.29 0.40 0.56 0.38 0.45 0.41 0.51 1.13 0.47 0.66 1.20 0.49 | 0.607 |
| `c5442654` | 1.27 0.69 0.98 0.48 0.88 0.32 1.07 0.77 1.31 0.83 0.31 0.40 0.54 0.39 0.46 0.37 0.58 1.22 0.50 0.65 1.23 0.47 | 0.643 |
| 0.2.0 | 1.25 0.69 0.85 0.46 0.83 0.30 1.06 0.79 1.17 1.10 0.31 0.42 0.65 0.40 0.48 0.43 0.55 1.18 0.51 0.71 1.20 0.48 | 0.653 |
| `c5442654` | 1.31 0.76 0.92 0.50 0.91 0.33 1.09 0.82 1.30 0.86 0.31 0.40 0.56 0.38 0.45 0.39 0.60 1.09 0.50 0.65 1.17 0.49 | 0.651 |
| 0.2.0 | 1.22 0.64 0.87 0.46 0.79 0.31 1.09 0.78 1.16 1.10 0.30 0.43 0.69 0.40 0.49 0.43 0.56 1.17 0.51 0.72 1.21 0.52 | 0.656 |
| `c5442654` | 1.25 0.68 0.90 0.48 0.87 0.33 1.10 0.76 1.30 0.90 0.32 0.41 0.62 0.41 0.47 0.38 0.55 1.16 0.51 0.64 1.28 0.48 | 0.650 |

## Realistic data: `38c4e71d` against the peers and 0.2.0

Another fresh VM of the same type, and three more variants that were not used for tuning. Each round ran the rows in this order. Cells are wall s (CPU s).

| Seed | Engine | Round 1 | Round 2 | Round 3 | Output GB | Shuffled GB |
| --- | --- | --- | --- | --- | --- | --- |
| 301 | Spark | 47.21 (659.2) | 42.89 (588.4) | 41.23 (573.2) | 2.97, 2.96 | |
| 301 | Comet | 27.42 (349.1) | 28.22 (361.7) | 28.64 (367.5) | 2.98 | |
| 301 | Polars | 9.76 (131.7) | 10.24 (139.2) | 10.54 (146.1) | 3.35 | |
| 301 | DuckDB 2 | 10.49 (123.3) | 10.82 (124.2) | 11.67 (136.6) | 3.32 | |
| 301 | 0.2.0 | 16.45 (243.8) | 16.76 (252.2) | 18.01 (271.2) | 3.12 | 7.24 |
| 301 | Lineal | 9.28 (130.4) | 9.74 (136.1) | 9.45 (128.1) | 3.05 | 1.73 |
| 301 | Lineal, `--rand-seed 42` | 9.35 (130.1) | 9.97 (141.7) | 9.30 (127.3) | 3.05 | 2.70 |
| 301 | Lineal, `LINEAL_AOT=off` | 11.43 (152.5) | 12.33 (163.9) | 12.04 (160.6) | 3.05 | 1.73 |
| 302 | Spark | 44.51 (609.5) | 42.47 (584.4) | 41.98 (579.5) | 3.10 | |
| 302 | Comet | 29.28 (380.9) | 29.86 (388.1) | 28.92 (370.5) | 3.12 | |
| 302 | Polars | 9.88 (132.7) | 10.07 (137.2) | 10.25 (139.3) | 3.50 | |
| 302 | DuckDB 2 | 11.41 (137.7) | 10.89 (132.9) | 10.38 (123.6) | 3.47 | |
| 302 | 0.2.0 | 16.56 (249.8) | 15.82 (238.3) | 15.86 (239.3) | 3.28 | 7.56 |
| 302 | Lineal | 8.72 (122.1) | 9.41 (131.0) | 9.37 (131.7) | 3.18 | 1.62 |
| 303, `BIGINT` | Spark | 34.67 (463.7) | 35.42 (476.0) | 34.39 (460.0) | 2.50 | |
| 303, `BIGINT` | Comet | 23.63 (291.7) | 25.50 (320.8) | 24.62 (305.3) | 2.55 | |
| 303, `BIGINT` | Polars | 7.52 (99.8) | 7.72 (101.1) | 7.54 (101.5) | 2.90 | |
| 303, `BIGINT` | DuckDB 2 | 7.15 (85.7) | 7.47 (89.6) | 6.95 (83.7) | 2.87 | |
| 303, `BIGINT` | 0.2.0 | 11.73 (173.5) | 11.97 (177.2) | 10.95 (161.1) | 2.76 | 6.32 |
| 303, `BIGINT` | Lineal | 7.14 (98.0) | 6.91 (96.8) | 7.23 (101.4) | 2.68 | 1.86 |

- The first round reached 5 times Spark on each variant, and no other round did. No round reached 4 times Comet, or 1.2 times the faster of Polars and DuckDB.
- The roofline is [the floor of the late-materialized plan](late-materialization.md#what-remains), 70 s, the only estimate for the whole job with this plan.
  [The later one](buffer-reuse.md#what-remains), 59 s, covers three stages. The CPU time is 1.9 times the 70 s, and 1.8 to 2.9 times the 72 to 45 s estimated before the redesign.
- `RAND(42)` shuffles 56% more bytes than `RAND()`, in the same time on one machine.

## `af8fd978` against 0.2.0

This commit adds co-partitioning. Simple data is 100 million clicks of seed 305, and 0.2.0 ran first in each round. The series ran on two fresh VMs,
because the first one's host became overloaded after the first run: its vCPUs then waited 75 to 240 s per version and round, against at most 1.1 s on the second VM.
The manual uses the second VM's figures.

| VM | Workload | Version | Round 1 | Round 2 | Round 3 | Output GB | Shuffled GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Overloaded | Simple | 0.2.0 | 9.30 (138.0) | 14.74 (195.4) | 12.64 (184.3) | 2.64 | 6.59 |
| | | `af8fd978` | 10.29 (149.9) | 16.32 (188.7) | 12.25 (176.3) | 2.67 | 6.73 |
| | 60,000 partitions | 0.2.0 | 11.12 (165.3) | 16.14 (223.2) | 16.35 (224.9) | 2.62 | 6.63 |
| | | `af8fd978` | 15.58 (226.8) | 16.91 (228.7) | 16.45 (236.0) | 2.65 | 6.77 |
| | 512 MiB per core | 0.2.0 | 9.31 (138.5) | 14.68 (202.5) | 14.60 (203.2) | 2.64 | 6.60 |
| | | `af8fd978` | 14.67 (205.9) | 14.77 (205.6) | 14.21 (207.7) | 2.67 | 6.74 |
| | Realistic, seed 301 | 0.2.0 | 16.35 (242.0) | 23.93 (339.6) | 22.53 (332.9) | 3.12 | 7.24 |
| | | `af8fd978` | 12.30 (164.4) | 12.77 (166.8) | 12.04 (167.8) | 3.05 | 1.73 |
| Idle | Simple | 0.2.0 | 11.52 (172.1) | 11.19 (167.0) | 10.75 (160.5) | 2.64 | 6.59 |
| | | `af8fd978` | 12.17 (178.9) | 11.20 (163.7) | 10.59 (150.3) | 2.67 | 6.73 |
| | 60,000 partitions | 0.2.0 | 12.31 (183.9) | 12.98 (194.4) | 11.57 (172.6) | 2.62 | 6.63 |
| | | `af8fd978` | 13.50 (201.0) | 13.30 (195.9) | 12.44 (181.8) | 2.65 | 6.77 |
| | 512 MiB per core | 0.2.0 | 10.88 (160.6) | 11.43 (171.0) | 9.85 (146.7) | 2.64 | 6.60 |
| | | `af8fd978` | 12.43 (184.9) | 11.46 (168.8) | 11.62 (171.2) | 2.67 | 6.75 |

- Simple data now shuffles 2% more bytes than with 0.2.0, down from 37%, and takes the same time by default.
- With 60,000 partitions or 512 MiB per core it is slower in every round on the idle VM. Neither was profiled.
- Seed 301 ran only on the overloaded VM. It shuffles as much as at `38c4e71d`, and is 1.87 times as fast as 0.2.0 in rounds 2 and 3, where that commit had 1.72 to 1.91.
  That shows no change, but would not show a small one.

TPC-H at scale factor 10, in wall s. The idle VM had time for two rounds.

| VM | Version | Queries 1 to 22 | Geometric mean |
| --- | --- | --- | --- |
| Overloaded | 0.2.0 | 1.12 0.59 0.81 0.43 0.75 0.28 0.95 0.66 1.13 1.01 0.29 0.40 0.62 0.41 0.50 0.41 0.56 1.13 0.45 0.65 1.21 0.57 | 0.619 |
| | `af8fd978` | 1.55 0.77 1.16 0.59 1.08 0.35 1.36 1.00 1.40 1.14 0.45 0.53 0.74 0.59 0.71 0.55 0.72 1.45 0.67 0.77 1.61 0.60 | 0.825 |
| | 0.2.0 | 1.86 0.89 1.21 0.74 1.24 0.47 1.28 1.14 1.60 1.39 0.43 0.62 0.82 0.58 0.73 0.64 0.82 1.59 0.68 0.91 1.76 0.76 | 0.925 |
| | `af8fd978` | 1.53 0.76 1.08 0.58 1.09 0.40 1.31 0.98 1.51 1.18 0.45 0.47 0.70 0.45 0.56 0.43 0.80 1.44 0.63 0.82 1.59 0.61 | 0.797 |
| | 0.2.0 | 1.44 0.73 0.96 0.53 0.90 0.38 1.23 0.90 1.33 1.25 0.34 0.55 0.73 0.44 0.53 0.47 0.60 1.31 0.53 0.79 1.31 0.55 | 0.738 |
| | `af8fd978` | 1.81 0.88 1.32 0.67 1.05 0.39 1.22 1.02 1.45 1.18 0.44 0.53 0.70 0.54 0.59 0.48 0.71 1.37 0.62 0.80 1.71 0.64 | 0.828 |
| Idle | 0.2.0 | 1.23 0.62 0.84 0.46 0.76 0.30 1.02 0.75 1.16 1.06 0.29 0.46 0.63 0.41 0.48 0.44 0.53 1.27 0.52 0.67 1.24 0.53 | 0.648 |
| | `af8fd978` | 1.41 0.69 1.02 0.49 0.86 0.33 0.99 0.92 1.18 0.95 0.35 0.44 0.60 0.45 0.51 0.39 0.63 1.18 0.50 0.66 1.37 0.54 | 0.681 |
| | 0.2.0 | 1.31 0.67 0.94 0.52 0.84 0.35 1.10 0.78 1.22 1.12 0.29 0.54 0.65 0.42 0.50 0.43 0.55 1.26 0.53 0.71 1.32 0.51 | 0.684 |
| | `af8fd978` | 1.27 0.64 0.93 0.47 0.95 0.29 1.02 0.81 1.10 0.96 0.38 0.53 0.67 0.44 0.53 0.46 0.65 1.44 0.58 0.72 1.38 0.50 | 0.695 |
