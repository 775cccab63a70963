# The HTTP server

**Problem.** The JDK's server [stopped accepting for good](bugs/coordinator/http-server-stops-accepting.md) after a second without file descriptors, so a prober replaced it within 25 s.
Its limits were system properties of the whole process. Stalled uploads could fill the budget for bodies, after which every large submit waited for 60 s.

**Decision.** Jetty 12's core API, without servlets, and still a blocking platform thread per request. Routes did not change.

| Option for stalled uploads | Result |
| --- | --- |
| Jetty's asynchronous reads alone | Free the thread but not the bytes, which are what the budget bounds. So the library did not close the issue, as I had expected it to |
| Abort the oldest upload when the budget is full | A burst of large, healthy submits would abort each other |
| Receive further bodies in an unlinked temporary file | Chosen. Nothing waits for another client's network. 4,096 stalled uploads of 8 MiB could take 32 GiB of disk for 60 s, and need a token |

Jetty has only idle timeouts, so `ReceiveDeadlines` keeps the limit of 60 s per request. It refuses HTTP/1.1 without `Host`, which only a test had sent.
