# The docs of 0.4.0 contradicted each other in 26 places

Found by a model that listed the documented promises. No script, and no test but `MarkdownLinksTest` and the generated reference. No behavior was changed for this note.

## The stronger statement holds

| Statements | Now |
| --- | --- |
| A concurrent drop or rename is outside the assumptions; it is a `COMMIT_CONFLICT` | It is a conflict. The assumption concerns only a table's files |
| A user function runs, or does not run, on rows that a preceding subquery rejects | It does not. The known issue was fixed |
| Parameter values are visible to all; `redact` removes them | Only the submitting token and admins see them, and redaction removes them |
| DataFrames have Spark's column names; an unaliased column is named after its text | `spark.sql` and `selectExpr` gave the names and types of Spark 4.1.2 for six expressions. Only the command line and HTTP use the text |
| A value cannot change the statement; `${name}` can become a name | A value that Spark would read as SQL is refused. It is one literal or one name, which programs of 0.4.0 rely on |
| `DROP` needs the permission to rename; only after an unanswered creation | [DDL](../../../docs/reference/ddl.md#commits) was rewritten with the fences of drops |

## One statement was a summary that omitted a documented rule

The summary now names the rule, or links to it.

| The summary | Why the rule stays |
| --- | --- |
| Tables become visible in one atomic commit | Iceberg has one commit per table in a directory. Lineal's own jobs read all tables of a transaction or none |
| Only `OUTCOME_UNKNOWN` leaves a version open | A decided transaction is completed by the next job. Calling it unknown would invite a second run |
| A published table is never reported as unpublished | The status describes the job's end. `force` is a later act of an operator |
| A dead owner's decided transaction is published | A single commit leaves no mark in its table that another job could follow. Revoking it lets the killed run be repeated |
| A conflict needs a changed input, and has changed nothing | A write cannot survive a change of its table's columns, and `COMMIT` is the user's request to publish earlier |
| Nothing changes until the job commits | A REST catalog gives a new table a location only in an existing namespace |
| No number of lost workers causes a rollback | Peers take the copies that a slow store cannot, which `checkpoint.target=store` rules out |
| A job waits for up to 30 minutes | An end that is not in the log could be contradicted by the next leader |
| The cluster deletes the files of failed jobs | A commit that may still apply needs them |
| A coordinator keeps nothing on its disk | Its record of mounts and its generated secrets are no state of a job |
| Unsupported SQL is refused before the job starts | Ties that are ambiguous only in some rows would otherwise refuse jobs that are right |
| Each action is one job | `pivot` needs its values before it has a schema, as in Spark. The jobs share their inputs |
| `AND` evaluates an argument only where needed | A hash join computes all its keys, as Spark's does |
| A malformed row in a pruned partition fails no job | Schema inference precedes pruning |
| A random view is evaluated once | It would return stale rows after the script has changed its input |
| The differences of SQL and functions are complete | Files and DataFrames have lists of their own |
| The reference is Spark 4.3 | The comparisons of tables and clients need Iceberg's runtime and PySpark, and run with 4.1 |
| A repeated key attaches to its job | A job that published nothing would otherwise block its retry |
| Every unlisted code is a `SparkException` | PySpark programs catch `PythonException` |
| The partitioning hints are supported | `repartition_by_range` is refused; the method `repartitionByRange` runs |

`cluster start --help` also printed `80%%` in the example of `--define-pool`. The example no longer has a percentage.
