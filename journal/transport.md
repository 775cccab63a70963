# Transport

## Problem

Control and shuffle traffic need the same things: authentication, optional TLS, size limits, and a bound on how long a paused peer can hold a thread. A leader has 1,000 connections with small messages, and its event thread must never block on one. A shuffle connection moves gigabytes from files. A small job must start in under 3 s.

## Blocking sockets, not Netty

Netty was the starting plan. It was dropped by reasoning, and [measured](#against-netty) only later: it adds several jars to every start, and both users want sequential code (read a request, send ranges of a file). Virtual threads give that at 1,000 connections. With 1,000 stub workers in the leader's JVM, on real sockets, a job of 3 x 60,000 tasks took 0.42 s, so the thread model is not the limit.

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

## Against Netty

`benchmarks/cluster/transport` sends the shuffle's request pattern over Lineal's `Connection` and over Netty 4.2. Every host asks every other for
slices of a cached file, 16 requests at a time, and copies the response into its heap. The Netty prototype has every advantage: native epoll, pooled
direct buffers, file reads on the event loop, and no timeouts or backpressure. The variants alternate in the same processes. A cell is the
median of three rounds after a discarded one, in milliseconds of CPU time for both ends.

40 one-core VMs. The machine's time includes the kernel and the tunnel; the JVM's own is in parentheses.

| Response | Unit | Heap buffer of 64 KiB, `sendfile` from 32 KiB | Direct buffer of 256 KiB | Netty, `sendfile` from 32 KiB | Netty, direct buffers |
| --- | --- | --- | --- | --- | --- |
| First series: 1 x 1 KB | Request | 0.65 (0.20) | | 0.53 (0.14) | 0.53 (0.14) |
| 10 x 5 KB | Request | 1.18 (0.34) | | 1.00 (0.26) | 0.97 (0.25) |
| 8 x 50 KB | MB | 13.5 (2.9) | | 11.6 (2.3) | 9.8 (1.6) |
| 4 x 250 KB | MB | 9.8 (1.8) | | 9.1 (1.2) | 8.2 (1.0) |
| Second series: 10 x 5 KB | Request | 1.33 (0.44) | 1.27 (0.36) | | 1.47 (0.54) |
| 8 x 50 KB | MB | 14.9 (3.1) | 12.6 (2.4) | | 12.2 (2.0) |
| 4 x 250 KB | MB | 11.3 (2.1) | 10.6 (1.9) | | 10.1 (1.3) |

Netty was still compiling in the second series, which had only one Netty variant to warm it. Its last round took 1.22, 12.2 and 9.7, against 1.19, 12.4 and 10.5 for the direct buffer.

12 processes on 4 cores of a loaded machine, over loopback, JVM time:

| Response | Unit | Heap buffer and `sendfile` | Direct buffer | Netty, `sendfile` | Netty, direct buffers |
| --- | --- | --- | --- | --- | --- |
| 1 x 1 KB | Request | 0.18 | 0.18 | 0.11 | 0.11 |
| 10 x 5 KB | Request | 0.23 | 0.23 | 0.20 | 0.19 |
| 8 x 50 KB | MB | 1.65 | 1.22 | 1.14 | 1.00 |
| 4 x 250 KB | MB | 0.75 | 0.86 | 0.68 | 0.80 |

- **Netty beat the old sender by 17 to 27%, mostly through its way of writing.** A header and a `sendfile` per slice make two packets or more, and on these VMs
  a packet is what costs. **The wrong guess was that `sendfile` is always cheaper.** It is only for whole files, and on loopback for slices of 250 KB.
- **Adopted:** `SliceSender` reads slices into a pooled direct buffer and writes that once. This saves 15% per byte at 50 KB, and 6% at 250 KB.
  On loopback it saves 0.4 ms per MB at 50 KB and costs 0.1 ms at 250 KB. Copies of whole segments still use `sendfile`.
- **Not adopted: Netty.** Its remaining lead is at most 0.9 ms per MB and 0.12 ms per request. The main job on 40 VMs moves 250 MB per worker, so that is
  about 0.3 s, or 1% of the job. A real server would give part of it back, because a disk read cannot run on an event loop.
- Reading 64 KiB at a time at the receiver, in place of slice by slice, changed nothing (12.8 and 11.0 ms per MB).
- Four fifths of a byte's cost on these VMs are outside the JVM, so no transport can reduce it much further.

## Authentication

A bearer secret would be readable on a network without TLS, so both ends prove that they have it with an HMAC over two nonces. The client goes first; otherwise anyone could collect a server proof and test guesses offline. Workers have no stable host names to check, so under TLS the proof also covers the session's exported key, which makes it useless to a relay. Without TLS the messages after the handshake are not authenticated.

## Finding the leader

| Option | Assessment |
| --- | --- |
| Try the addresses in turn; a standby redirects | A paused leader's kernel still accepts connections, so each worker needs its own timeout before it moves, and a short one causes false moves under load |
| Read the leader's address from the store | 1,000 workers would poll the store |
| Stay connected to every coordinator, and follow the highest announced epoch | Chosen. Only the standby detects the failure, and one message moves all workers over connections that are already authenticated |

The cost is one idle connection and one empty frame per second per worker and standby. It also gives the standby a count of the workers that can reach it, which [failover.md](failover.md) uses.
