# Transport

## Problem

Control and shuffle traffic need the same things: authentication, optional TLS, size limits, and a bound on how long a paused peer can hold a thread. A leader has 1,000 connections with small messages, and its event thread must never block on one. A shuffle connection moves gigabytes from files. A small job must start in under 3 s.

## Blocking sockets, not Netty

Netty was the starting plan. It was dropped by reasoning and not measured: it adds several jars to every start, and both users want sequential code (read a request, send ranges of a file). Virtual threads give that at 1,000 connections. With 1,000 stub workers in the leader's JVM, on real sockets, a job of 3 x 60,000 tasks took 0.42 s, so the thread model is not the limit.

Blocking sockets lack two things.

- **A write timeout.** A write to a paused process blocks for ever once the buffers are full. One watchdog thread closes a connection on which a 256 KiB chunk has not been accepted in time.
- **A send that cannot block.** Each control connection has a queue and a writer thread, which also does the encoding. A plan or segment list is encoded once for all workers. The queue needs no size limit, because a peer that reads nothing for 20 s is disconnected and registers again with its whole state.

One trap: on a virtual thread the socket is non-blocking, and `FileChannel.transferTo` then returns 0 instead of waiting. Retrying would spin. When it returns 0, the connection copies the next 64 KiB with an ordinary write, which parks.

## Measurements

Loopback, sender and receiver in one JVM, a 256 MiB file from the page cache, on a machine that other work had overloaded. CPU is that of both ends, for four passes of 1 GiB.

| Variant | Connect, median of 200 | CPU seconds per GiB |
| --- | --- | --- |
| No secret, `transferTo` | 1.3 ms | 0.85, 0.68, 0.51, 0.55 |
| Secret, `transferTo` | 1.0 ms | 0.62, 0.56, 0.77, 0.58 |
| Secret, read and write of 64 KiB | 0.6 ms | 1.23, 0.98, 1.09, 1.14 |
| Secret and TLS 1.3 | 13.9 ms (the first: 372 ms) | 4.55, 2.28, 2.20, 1.99 |

`transferTo` halves the cost. Authentication is below the noise, because it touches only the handshake. TLS costs 1.6 CPU seconds more per GiB, and twice that until the JIT has compiled AES-GCM. Its handshake matters on a large cluster: a worker that connects to 1,000 peers, and they to it, would spend about 14 CPU seconds. So TLS is an option and not the default.

## Authentication

A bearer secret would be readable on a network without TLS, so both ends prove that they have it with an HMAC over two nonces. The client goes first; otherwise anyone could collect a server proof and test guesses offline. Workers have no stable host names to check, so under TLS the proof also covers the session's exported key, which makes it useless to a relay. Without TLS the messages after the handshake are not authenticated.

## Finding the leader

| Option | Assessment |
| --- | --- |
| Try the addresses in turn; a standby redirects | A paused leader's kernel still accepts connections, so each worker needs its own timeout before it moves, and a short one causes false moves under load |
| Read the leader's address from the store | 1,000 workers would poll the store |
| Stay connected to every coordinator, and follow the highest announced epoch | Chosen. Only the standby detects the failure, and one message moves all workers over connections that are already authenticated |

The cost is one idle connection and one empty frame per second per worker and standby. It also gives the standby a count of the workers that can reach it, which [failover.md](failover.md) uses.
