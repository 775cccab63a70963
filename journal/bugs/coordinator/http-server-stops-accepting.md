# A second without file descriptors stopped the HTTP API permanently

Script: `core-11-descriptor-shortage-stops-http-api-permanently`. Found by a model that tested the core.

- **Cause:** after a failed `accept`, the dispatcher of the JDK's server can loop on a `CancelledKeyException`. The leader kept its heartbeat, so no standby took over.
- **Fix:** `HttpListener` connects to its own port every 4 s, and replaces the server after three consecutive timeouts. A probe that has never been answered, as behind a firewall, replaces nothing.
- **Rejected:** giving up the term, which would leave a standby or a sole coordinator without its API.
- **Cost:** the API is unavailable for about 25 s, and open requests are aborted.
- **Test:** `HttpListenerTest`, which blocks the dispatcher in another way.
- **Since replaced** by [Jetty](../../http-server.md), whose acceptor repeats a failed `accept`.
