# An overloaded cluster bypassed its relays

Found by reading the code, after 400 workers on one machine had run out of file descriptors. The timeouts of relays were absolute.
When all requests were slow, relays gave up on their sources and readers on their relays, so batches asked the sources directly and added to the overload.

A request is now late only beyond twice the lower quartile of the concurrent requests to other peers. The median would be that of a silent peer after the loss of most workers.
These are the first jobs of 144 workers on two shared cores, with 1.5 million clicks (`many_workers.py`, one verified run each):

| Timeout | Requests | CPU s | Wall s | `WORKER_SLOW` events |
| --- | --- | --- | --- | --- |
| Absolute | 76,161 | 306 | 154 | 15 |
| Relative | 31,265 | 236 | 118 | 2 |

The run of 400 workers was not repeated. Test: `RequestDelaysTest`.
