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
