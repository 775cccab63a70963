# Random checkpoints fill the quota that holds the job log

The deletion of a nondeterministic checkpoint waits for its record, which the full store refused. The job waited until its progress timeout, although it could have run without those copies.

| Rejected option | Obstacle |
| --- | --- |
| Delete before the record, like deterministic checkpoints | A successor would count them as copies, and could free the last local one (invariants 7 and 8) |
| A reserve object | See [the same problem with output](output-fills-log-quota.md) |

**Fix.** A second reserved record stands for the revocation of every checkpoint that a full store may lose. The leader appends it only after it has given up all of them, so its effect equals that of the pending entries.
A successor logs those revocations with its takeover. The leader renews the record once its own entries are durable.

**Cost.** One listing and two empty objects per term of a cluster. A failover between those entries and the renewal also revokes the checkpoints that were logged with them.

**Tests.** `CheckpointRevocationTest`, and the tests of revocations in `BoundedStoreTest`. The simulator does not model the record.

**Open.** The record has one bit. While one such checkpoint is the last copy of a needed segment, none is deleted, and the job waits as before.
