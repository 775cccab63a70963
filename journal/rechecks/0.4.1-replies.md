# Recheck of expiry, rollback, REST replies, views, mounts and exports

By a model tester who wrote none of these fixes. Nobody else has checked the tester's own fixes below.

## What ran

About 120 jobs on a coordinator and a worker, with release 0.4.0 and with the new build, on a directory and on the reference REST catalog: rollbacks and branch replacements in scripts and beside other jobs, cutoffs of expiry, view replacements with short histories, renames, and exports with unusual partition values. No program that was right in 0.4.0 failed. Mounts, exports to S3 and the stored formats were only read.

## Finds

| Find | Class | State |
| --- | --- | --- |
| [A chain of view renames loses a definition](../bugs/tables/view-rename-chain-lost-a-definition.md) | LOSS | Fixed, except for a swap |
| [The cutoff `'202001'` expires all history](../bugs/sql/number-as-cutoff.md) | LOSS | Fixed |
| A file with the name of a partition directory fails an appending export after its decision, and blocks later appends until the operator follows the error's remedy | PROMISE | Open |

## Changed fault tests

| Test | Verdict |
| --- | --- |
| `ExportPublisherTest`, R55 | Weaker. Its replacement calls the repair itself, which nobody does after a standalone `run`, and the known issue was removed. The expected failure is restored beside it |
| `RestCommitTest`, R64 | As strict. It asserts the job's abort, the catalog's message and the deletion of the files instead of one request's exception. The case without renames stays an expected failure |
| `ExportTest.failedPublicationIsNotReportedAsPublished` | As strict. Its old trigger is now refused earlier, and has a test of its own. The new one also fails after the decision, and the assertions are the same |
| Error bodies of `FaultyProxy` and `CommitFaultInjector` | As strict: without `type` they would no longer imitate a catalog. No test still sent a body with only a message, so `CatalogReplyTest.errorWithoutATypeIsNoMissingTable` does |

## The set-up of `review-15`

The script is at fault. Its table generator lets Iceberg's parallel manifest writers race to create `metadata/`, before any process of Lineal starts. With that directory created first, the expiry of 1 million files succeeds with a heap of 256 MiB (one run).
