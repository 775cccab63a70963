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
