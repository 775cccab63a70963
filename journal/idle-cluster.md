# The store requests of an idle cluster

**Problem.** Each coordinator wrote its heartbeat, listed all heartbeats and read them every 0.4 s, and a standby also polled the log. Two idle coordinators cost $95 a month in S3, which defeats scaling to zero workers.

| Option | Result |
| --- | --- |
| Poll ten times more slowly | A running job's failover takes 15 s instead of 2 s |
| Slow down when the log shows no job | A standby learns of a submit up to 8 s late. One that cannot reach the leader takes the slow heartbeats for silence, and the two then replace each other for ever |
| Heartbeats on the network only | Loses the store's evidence, which tells a partition between coordinators from a dead leader, and by which other clusters judge a transaction's owner |
| Heartbeats on the network that only permit slow polls | Chosen. The takeover rules and the fence are unchanged, and a lost heartbeat restores the former behavior within 0.4 s |

The leader slows down only while exactly the coordinators that it knows from the store ask for its heartbeats. So a dead standby keeps the cluster active until its object is deleted, after a minute.
A new standby that cannot reach an idle leader replaces it once; then both know each other, and neither idles.

## Measurements

MinIO behind a proxy with S3's latencies (30 to 100 ms, 1% of 2 s), one worker, 48 s of counting, on a loaded machine. Prices are $5 per million PUTs or LISTs and $0.40 per million other requests.

| Requests per second, and price of 30 days | One coordinator | Two |
| --- | --- | --- |
| 0.3.0, two runs | 7.00 and 7.15; $52 | 16.40 and 15.85; $96 to $100 |
| Everything every 8 s, the fence every 2 s | 0.85 | 1.54 |
| The idle leader reads no heartbeats | 0.79 | **1.35; $6** |
| A sole leader stays idle through a slow request | **0.60; $2** | The same code |

The check for a fence is now most of the requests. It stays at 2 s, because a leader steps aside after 5 s without the store, and one slow request must not cause that.

| Seconds until the standby is ready: median and range of 5, without the 2 s tail | 0.3.0 | Now |
| --- | --- | --- |
| Idle, SIGKILL | 2.86 (2.59 to 2.97) | 2.38 (2.28 to 3.16) |
| Idle, SIGSTOP | 3.50 (3.44 to 3.73) | 3.13 (3.01 to 3.30) |
| Directly after a submit to an idle cluster, SIGKILL | 3.27 (3.05 to 3.70) | 3.02 (2.35 to 3.27) |
| The same, SIGSTOP | 3.42 (3.28 to 3.79) | 2.85 (2.82 to 3.49) |

The first version was slower in the last row, 3.95 s, because an idle standby slept for 0.4 s between two looks at its lease. It now looks every 25 ms.

**Cost.** A request to an idle leader waits for one more read of the store, at most once a second.

## The time until a takeover

With a heartbeat every 8 s, an idle leader noticed refused writes up to 9 s late, and the standby then counted its usual 25 polls. That broke the promised 10 s.

| Option | Result |
| --- | --- |
| Count the 10 s from the last of the heartbeats that are 8 s apart | One slow request of 2 s would replace a healthy leader. Not built |
| The leader reports its silence on the control port | After an outage that both had, the standby would take over at once. Not built |
| A leader with a standby writes every 4 s, and stops idling after 5 s without a write. A standby that sees no heartbeat after an idle period counts those 5 s as 12 polls | Chosen. The takeover follows the failure by about 6 to 10 s, and a leader still gets 13 successful polls of the standby after a common outage |

The tests check the count of polls; the seconds were not measured again. In 96 s behind the same proxy, two coordinators then made 1.68 requests per second, with what looks like one brief end of the idle period.
An idle standby now reads the store every 30 s instead of every 8 s, because whatever it would act on also ends the idle period. One further run gave **1.02 requests per second, 0.064 of 0.3.0's, and $6**. A sole coordinator is unchanged.

A copy of the state waits until the original's heartbeats have been unchanged for 5 s, which an idle original satisfied. Waiting 13 s always failed the test of a prompt resumption, so a quiet leader's heartbeat now says that the next can be late.
