# A process with another list of S3 servers damages tables

Script `commits-K13-other-endpoint-list`, from a model that tested commits.

The position of a server in `LINEAL_S3_ENDPOINTS` decides which keys it holds, and nothing recorded it. A run with a shorter or reordered
list confirmed a commit that made the table unreadable.

Each server of a sharded bucket now stores its position and the list's length, and a process reads that marker before its first use of the server.
Checking all servers at the start was rejected, because one slow server would then block uploads that can avoid it. An unmarked bucket is
marked only if the first 1,000 keys of every server hash to that server; judging one server alone fails, since the first of three also fits a list
of two. A second object records that marking was complete, which tells a replaced server from an interrupted marking.

The first version refused credentials that are limited to a prefix (`recheck-35`, from a model that tested the fix). A process that may not read the
markers now checks the keys instead; `S3StoreTest.shardedBucketWorksForAPolicyThatHidesItsMarkers` shows it.

Cost: one GET per process, bucket and server. An ordinary bucket pays it too, because a forgotten variable is a list of one.

Test: `ShardMarkersTest`. `S3StoreTest` now reads the marker before it queues faults, and inspects one server through its disk.
