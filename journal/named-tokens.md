# Named tokens and redaction

**Problem.** Analysts had to share the one token, which permits writes and code execution. An erasure's literals stayed in the job log and in history.

## Where roles are decided

`Permissions` has every rule. HTTP and Spark Connect each only turn a header into a `Caller`, and call a job service that is restricted to it.

| Option for refusing writes | Result |
| --- | --- |
| A list of permitted statements | Each new statement, and each translation of a DataFrame, is a chance to miss one |
| Force the setting `read_only` | Relies on every handler calling one check, and would refuse a session's caches, which are hidden tables |
| Check the plan | Chosen. A job changes nothing but its stages' outputs and its catalog update, and the switch over outputs has no default. The check precedes the one effect of planning, the early creation of REST namespaces |

| Option for refusing paths | Result |
| --- | --- |
| Check the plan's files | Too late: schema inference has read them, and its errors quote them |
| A store that refuses other prefixes | Refuses the warehouse's own tables whose files are elsewhere, as all of a REST catalog's may be |
| Check each location as it enters the catalog | Chosen. There are four entries: the request's tables, its warehouse, a path in SQL, and an export |

My first design let a write token use any path. It could then read `/proc/self/environ` as CSV, and so the admin's token. Writers are therefore confined like readers, and a token whose paths contain the state is refused.
Results are private because an admin's query can return any file. A reader could also have blocked the nightly job by submitting its key first, so its keys have a prefix.

## Redaction

| Option | Result |
| --- | --- |
| Replace each known literal in plans and messages | Misses values that were folded, cast, upper-cased or cut. So these texts are removed whole, and the error keeps its code and position |
| Log the plan with masked SQL | The plan has the literals anyway, and a later release plans a pending job again from that text |
| Encrypt each job's records, and delete its key | Also covers backups that lack the key, but needs a second store and a new log format |
| Rewrite history, archive the job, and truncate the log | Chosen. Archiving and snapshots existed, so no format changed |

SQL is masked with the parser's own lexer, which keeps only tokens that are known to be no literals. A hand-written scanner would have had to agree with it on raw strings, escapes and nested comments.
An archived job kept the partition values of `INSERT OVERWRITE ... PARTITION`, which its cleanup does not need; it now drops them.

I had assumed that tables hold no SQL. A test that searches every file for the literal found it in the transaction record, whose scans keep their pruning predicates for the conflict check.
Omitting those at the commit would make an erasure conflict with every concurrent append, so the record is rewritten once the transaction has ended. Without a predicate a scan counts as a read of all rows, which can only add conflicts.
