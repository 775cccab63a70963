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

## Measurements

A loaded machine, three cores, the commits before and after, each with its start-up cache, in alternation.

| Median (minimum) | Before | Jetty |
| --- | --- | --- |
| `lineal run --workers 2` of a tiny job, 20 runs: seconds | 3.33 (2.55) | 3.30 (2.59) |
| Its CPU seconds | 7.90 (6.39) | 8.11 (6.42) |
| `lineal --version`, 50 runs: CPU seconds | 1.28 (1.02) | 1.29 (0.92) |
| Size of the start-up cache, MB | 101 | 107 |

A standalone run has no HTTP port, and pays only for the larger cache, about 0.02 CPU s per process, which is within the noise.
After 2 s without file descriptors, a coordinator answered again 1.2 s after the limit was raised, where the prober needed 25 s.
