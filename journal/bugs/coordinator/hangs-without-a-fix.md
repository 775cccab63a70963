# Two hangs that a coordinator cannot end

Rows R39 and R40, found by a model that read the manual. Both stay open; these conclusions come from the protocols, and nothing was built.

## Spark Connect clients of a paused leader (R39)

The kernel of a paused process still acknowledges TCP segments, so the connection looks healthy. Only the client, or a proxy between the two, can close it.

| Option | Obstacle |
| --- | --- |
| The next leader closes the connection | It is on another machine |
| The server sends pings, as it does | They detect a dead client. gRPC has no way for a server to turn on the client's pings |
| A relay process beside each coordinator, as in `cluster start` | A paused machine or container stops it too |

The server permits a client's pings every 5 s.

Expected to fail: `SparkConnectTest.clientLeavesAPausedLeaderWhoseConnectionStaysOpen`.

## A creation without an answer in a REST catalog (R40)

A 503 from a gateway does not show whether the request will still arrive. REST has no conditional creation, and a namespace, or a table in a catalog without renames, has no intermediate name by which a request could be revoked.

| Option | Obstacle |
| --- | --- |
| Send the namespace's creation again | The job would succeed, and the first request could restore the namespace after a confirmed `DROP NAMESPACE` |
| Forget the request after a time | Nothing bounds a gateway's delay, so the same happens later |
| Allow the rename or removal of the table | The delayed creation then restores a table whose files are gone |

Each would replace a refusal that names its remedy by a wrong catalog.

Expected to fail, in `DelayedCatalogRequestTest`: `resentSubmitSucceedsAfterTheCreationOfItsNamespaceWasLost` and `tableWithAnUnansweredDirectCreationCanBeDropped`.
