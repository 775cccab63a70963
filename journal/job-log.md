# The job log

## Problem

The leader must log decisions before it acts on them, and a standby must take over without the old leader ever logging again, even if that leader was only paused. The only durable thing is an object store with put-if-absent. Safety may not depend on a clock.

Numbered objects solve the basic case: a standby creates entry N+1, and the old leader's append of N+1 fails. The difficulty is truncation (F33). Once N+1 is deleted, the paused leader can create it again and believe that it is still the leader.

## Options for keeping the fence

These were compared by reasoning; only the last was built.

| Option | Requests per append | Why not |
| --- | --- | --- |
| Never truncate | 1 | Replay reads one object per entry: 500 entries took 0.8 to 1.5 s from MinIO on loopback |
| A lease that expires before truncation | 1 | A pause between the check and the write defeats it |
| A durable boundary that writers read after each create, as in SlateDB | 2 | Adds a round trip to every acceptance. Advancing the boundary safely needs a second conditional primitive |
| Never delete a takeover entry | 1 | Chosen |

A leader's next number is either free or its successor's takeover entry, because a takeover always directly follows the last entry. Keeping those entries fences every former leader permanently, at the cost of one small object per leader change. Their count is the epoch. Flink's buffered event log for job master recovery was not an option, because a command here may be issued only after its record is durable.

## Standbys are the harder half

A stale standby has no fence. It reads up to N, pauses, and later finds N+1 free because it was truncated. Two rules cover it:

- After creating a takeover entry, the standby looks for a snapshot that covers that number. A snapshot is written before anything is deleted, so a false takeover always sees one.
- The false takeover entry remains, and another stale reader could take it for the real N+1 and skip records. So a reader looks for a newer snapshot *after* it has read entries, and starts again from the snapshot if that is ahead of where it began.

Both need a reliable answer to "is there a newer snapshot?". The first idea was a listing. But a directory listing is not atomic: while snapshot 8 is created and snapshot 7 is deleted, it can return neither. Snapshots are therefore numbered without gaps, and an old one is emptied instead of deleted. The question becomes one request for the next number, and a new reader finds the end by exponential search.

## Unknown outcomes

A 412 can be the answer to our own retried write, so `ConditionalWrites.claimKey` reads the object back and compares bytes (F31). After a timeout the leader must repeat the same payload, since the first request may still land. The log enforces that.

## What the tests found

`FencedLogScheduleTest` runs four writers. Each store request may fail before or after its effect, land late, or pause while the others run whole operations. It checks that all writers see prefixes of one history, that epochs are unique, and that a new leader has seen everything appended before its call.

Seed 5 failed on the first run. A takeover request timed out and landed late, another writer took over after it and appended, and then the first writer retried, recognized its own bytes and declared itself the leader of an old epoch. Its next append would have been fenced, but it started from stale state. Each takeover attempt now has distinct bytes, so the read-back rule, which is right for appends, does not span calls.

100,000 schedules pass (`-Dlineal.log.schedules=100000`). Each protection is necessary:

| Removed | First failing seed |
| --- | --- |
| Truncation keeps takeover entries | 0 |
| Snapshot check after a takeover | 0 |
| A reader restarts from a snapshot ahead of its start, and not only one ahead of its end | 3 |
| Read-back compares bytes | 0 |

## Cost

An append of 4 KiB, 500 samples, on a shared 32-core VM: 1.4 ms median and 4.6 ms at p99 on the file store (two fsyncs and a hard link); 5.0 and 7.2 ms on MinIO over loopback. An idle standby makes two requests per poll.
