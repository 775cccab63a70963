# Reading results killed coordinators

Found by a model that reproduced the design leads and a model that tested the connectors.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `leads-5-stalled-result-readers-kill-coordinator` | 46 clients that stopped reading filled 2 GiB | Each kept an open scan of 45 MB | One scan per 256 MiB of heap. A waiting reader closes a scan that has been idle for 0.5 s, whose reader opens it again at its next row |
| `connectors-8-decimal-array-result-kills-coordinators` | One row with 4 million decimals killed the leader and the standby | Its reservation counted one object per element, and a decimal has three | Decimals and local timestamps count twice |

Rejected: a write timeout, which would cut off a pager that is merely slow.

**Cost.** Readers beyond the limit wait. A reader that lost its scan decodes its current file again up to its row.

**Tests.** `ResultReadTest`, `JavaValuesTest`.
