# Python functions

**Problem.** Four of seven public PySpark code bases use Python functions, and the Connect server refused them.

## Where a call is in the plan

| Option | Outcome |
| --- | --- |
| An operator per call, as in Spark | Not built. It needs an extraction rule for every node with expressions, evaluates a call under `when` for all rows, and repeats the rules for volatile calls |
| An expression that makes one round trip per page | Chosen for scalar functions. It is a user function to every rewrite, so none copies it. There is no pipelining, but each core already has a slot |
| An aggregate of its own | Not built. `collect_list(struct(...))` followed by a scalar call also gives windows and `FILTER`, at the price of holding a group in the heap |
| `collect_list` and `explode` for `applyInPandas` | Rejected: `mapInPandas` needs an operator anyway, and a sort before it can spill |

An iterator function must return a page's results before the next page exists. Its generator stays suspended between pages; if it reads ahead, its input ends and another starts.

`RANDOM` alone made `join(b, f(a.x) == b.y)` a cross product and `GROUP BY f(x)` an error. PySpark's flag therefore still decides those two freedoms, which keep one call per row, and never the label.

The definition is a JSON literal in the call, so views and plans need no table of functions. That would let a stored view name code for an admin to run, so the code must be in the reader's session directory.

## The process

| Option | Outcome |
| --- | --- |
| `pyspark.worker` | Not used: its protocol is private and changes with each release. The runner uses only PySpark's value converters |
| `PR_SET_PDEATHSIG` | Rejected: it follows the starting thread, and spares grandchildren |
| A watchdog thread in the runner | Rejected: a regular expression can hold the interpreter lock forever |
| A supervisor that forks the runner and waits for its input's hang-up | Chosen |
| `RLIMIT_AS` per process, as in Spark | Rejected: allocators reserve far more than they use, and no default fits. The worker polls the sum of resident memory every 50 ms instead |

A wrong guess: a cached DataFrame's key could hash the pickle. The client pickles again for each action, so changing a captured variable silently bypassed the cache. The key now omits pickles.

## Against Spark

`benchmarks/python_functions.py`, Spark 4.1.2 in local mode, both servers on the same 4 cores of a loaded machine (load 30 on 32 cores). Seconds; the median of 7 alternating runs for 10,000 rows and of 3 for 4 million, after one untimed run. All results were equal. Spark's JVM was still warming up in the first rows of the table.

| Function | 10,000 rows: Spark | Lineal | 4 million: Spark | Lineal |
| --- | --- | --- | --- | --- |
| udf of integers | 0.62 | 0.12 | 2.54 | 0.81 |
| udf of strings | 0.40 | 0.12 | 2.87 | 0.69 |
| udf of timestamps | 0.45 | 0.26 | 11.18 | 15.62 |
| udf of structs | 0.44 | 0.31 | 13.84 | 22.73 |
| udf with Arrow | 0.37 | 0.14 | 2.09 | 0.78 |
| pandas_udf | 0.35 | 0.14 | 1.12 | 0.61 |
| pandas_udf, iterator | 0.33 | 0.12 | 1.09 | 0.42 |
| pandas_udf, aggregate | 0.63 | 0.19 | 3.24 | 0.53 |
| mapInPandas | 0.34 | 0.13 | 2.69 | 1.19 |
| mapInArrow | 0.32 | 0.12 | 2.04 | 0.43 |
| applyInPandas, 200 groups | 0.81 | 0.29 | 4.17 | 1.53 |
| applyInPandas, groups of 200 | 0.42 | 0.15 | 17.79 | 6.29 |

A session's first call took 1.3 s, against Spark's 5.3 s.

The two losses came from Arrow's `to_pylist`, which boxes each value, and from a coercion that examined the type for each value. Both now work by column: a struct or list is converted as its children. The two changes were measured only together, with 2 million rows of another seed on 3 cores, while the load rose to 80:

| Function | Spark | Lineal | Spark's time over Lineal's, before and after |
| --- | --- | --- | --- |
| udf of timestamps | 9.62 | 3.44 | 0.72, 2.8 |
| udf of structs | 10.13 | 5.46 | 0.61, 1.9 |

A task per MiB left slots idle, since Python needs far longer per byte. A stage that calls it now gets one per 32 KiB, up to the slot count. The gain of that alone was not measured.

## The same boundary for Java functions

`ProcessBoundaryBenchmark` sends pages of 4,096 rows, in the engine's own format, through pipes to a child JVM that runs the same loader. Three rounds of 41 million rows on 3 cores, at a load of 30. The child had no start-up cache.

| | In the worker | In a child; both processes |
| --- | --- | --- |
| `long` to `long`, CPU ns per row | 60 to 74 | 117 to 147 |
| A prefix of a URL, CPU ns per row | 130 to 158 | 493 to 572 |
| Until the first page | | 0.5 to 0.8 s, and 1.0 to 1.5 CPU s |

That doubles to quadruples the cost of a cheap function. A child per slot would also hold a copy of each static lookup table, in memory beside the worker's heap, and the documented sharing of static state between threads would end. One child per job keeps the sharing, but then one full heap fails all its batches, and each job pays the start.

**Decision.** The cost is not small, so Java functions stay in the worker, with their allocation checks. A child would close the two known issues of `HeapExhaustionTest`, and suits functions of over a few microseconds per row.
