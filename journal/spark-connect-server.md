# A Spark Connect server that survives its leader

## Problem

A Spark Connect client has one address. It sends a request again only if it has no response yet, and it closes its session if the server's session id changes.
Spark keeps sessions and unread responses in the driver's memory. In a prototype without submission keys, a leader kill during an `INSERT` inserted twice.

## Operations have no state of their own

| Option | Verdict |
| --- | --- |
| A stored record per operation | One more durable write and one deletion for each action |
| **The operation id in the submission key, the job id and row index in each response id** | Chosen. Any leader resumes from the job's log and result files |

Tags are in the key too, so a successor can interrupt by tag. A result that no job stores is one response, and so needs no position.
A resent `CREATE TABLE AS` can fail in its translation because its first copy has succeeded, so each failed command looks its key up.
Statements that change only the session leave their operation id in its record.

## Sessions

A record is a numbered object, created with put-if-absent and confirmed after a leadership check. Overwriting one object would let a paused leader undo its successor's change.
The job log was the other option, but views can hold megabytes of local data, which every snapshot and standby would then carry.

## One address

| Option | Verdict |
| --- | --- |
| Standbys answer `UNAVAILABLE` | gRPC retries on the same connection, so the client would stay with the standby |
| Standbys proxy | Does not help once the client's own coordinator is dead |
| Only the leader binds the port | A paused leader keeps it, and between leaders another process could take it and receive tokens |
| **Standbys close connections; a local cluster's supervisor relays one port** | Chosen. A gRPC channel with the addresses of a standby and the leader reached the leader. The relay also cuts connections to a paused leader |

## Generated classes

| Form | Lines | Compilation, CPU s | Jar |
| --- | --- | --- | --- |
| Full | 446,000 | 41 | 4.2 MB |
| **Lite** | 285,000 | 20 | 2.3 MB |

The nine methods are declared by hand, which needs no gRPC generator. The libraries grew from 54 MB in release 0.3.0 to 67 MB.

## Speed

`benchmarks/spark_connect.py --seed 2`, with PySpark 4.1.2 and its own server on JDK 17. The client and both servers shared 3 cores of a machine with a load average of 60 to 110 on 32 cores, and
Lineal had no start-up cache. Only the ratios of these alternating runs are meaningful.

| Median (range), s | Spark | Lineal | Ratio |
| --- | --- | --- | --- |
| Aggregation of 10,000 rows, 30 runs | 0.60 (0.46 to 0.81) | 0.22 (0.16 to 0.26) | 2.7 |
| `toPandas` of 10 million rows and 4 columns, 3 runs | 9.9 (5.7 to 11.7) | 4.4 (3.6 to 5.4) | 2.3 |
| `toArrow` of the same, 3 runs | 5.3 (4.8 to 5.9) | 2.3 (2.2 to 2.6) | 2.3 |

An earlier run, in which Spark logged at `INFO`, had ratios of 2.5, 1.8 and 3.3. Its `toArrow` took 2.7 CPU s in the coordinator, 2.2 in the worker, 1.5 in the client and 0.6 in the relay.
Of the coordinator's samples, 14% were in the merging of pages, mostly in growing arrays, 13% in zstd, 10% in Arrow's encoding and 16% in Netty.
Batches now reuse their arrays, and the relay has a native buffer. The gain of either change was below this machine's noise.

A result is written completely before its first row is sent, which is the price of resuming it. Result files without compression are the next thing to try.

## A wrong guess

An intermittent hang of the tests looked like a lost flow-control event. The client's stacks showed a deadlock in PySpark: the finalizer of a stopped session joins a thread pool while another call holds a lock that the pool needs.
