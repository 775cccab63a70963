# Catalog credentials

Hosted catalogs need OAuth2 or SigV4, and many deployments give an engine no S3 key, only temporary credentials for each table. Those must never reach the job log. No real service was tried.

| How a worker gets them | Result |
| --- | --- |
| In the plan | The plan is logged, and a long job outlives them |
| In messages from the leader | Needs a renewal protocol, and stalls workers while there is no leader |
| It asks the catalog | Chosen. The plan has only the table's URL. It costs one request per process, table and renewal, and workers need the catalog's credential |

Iceberg's OAuth2 session refreshes on a thread of its own and through its own HTTP client, which repeats requests. The commit protocol must see each outcome, so Lineal keeps its client and uses only Iceberg's form encoding and the AWS SDK's signer.

## Staged tables

Lakekeeper keeps a staged table, replaces it when the name is staged again, and refuses a commit with another UUID or location. The UUID from planning would be stale as soon as a worker asks for credentials. Each attempt to commit therefore stages the table again at the planned location, and takes the UUID of that reply.

## Not solved

Lakekeeper's main branch refuses a parent that the table lacks. Lineal invents one because catalogs check a sequence number only for a snapshot with a parent. A real placeholder parent in the same request would itself be unchecked and would reset the table's sequence number, so a delayed request could apply twice.
