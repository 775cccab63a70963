"""Measure the network's limit for a shuffle: every host sends an equal share of --megabytes to every other.

Start it on all hosts before --start-time. Each prints the seconds that it took to connect, and to receive all of its bytes.
"""
import argparse
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

CHUNK_BYTES = 4 << 20


def send_on_request(connection: socket.socket, chunk: memoryview, byte_count: int) -> None:
    with connection:
        while connection.recv(1):
            for offset in range(0, byte_count, len(chunk)):
                connection.sendall(chunk[:byte_count - offset])


def fetch_share(connection: socket.socket, byte_count: int) -> None:
    connection.sendall(b"1")
    buffer = bytearray(min(byte_count, CHUNK_BYTES))
    for offset in range(0, byte_count, CHUNK_BYTES):
        length = min(CHUNK_BYTES, byte_count - offset)
        if connection.recv_into(buffer, length, socket.MSG_WAITALL) != length:
            raise EOFError(f"{connection.getpeername()} sent fewer than {byte_count} bytes")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", required=True, help="the other hosts, comma-separated")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time of the first request")
    parser.add_argument("--connect-seconds", type=float, default=5, help="connections open this long before --start-time")
    parser.add_argument("--concurrency", type=int, default=16, help="concurrent requests per host")
    parser.add_argument("--megabytes", type=int, default=80)
    parser.add_argument("--port", type=int, default=7410)
    args = parser.parse_args()
    peers = args.peers.split(",")
    random.shuffle(peers)
    byte_count = args.megabytes * 10**6 // len(peers)
    chunk = memoryview(random.randbytes(CHUNK_BYTES))
    with socket.create_server(("", args.port), backlog=len(peers)) as listener, ThreadPoolExecutor(2 * len(peers)) as threads:
        connect_time = args.start_time - args.connect_seconds
        sleep_until(connect_time)
        attempts = [threads.submit(socket.create_connection, (peer, args.port)) for peer in peers]
        for _ in peers:
            threads.submit(send_on_request, listener.accept()[0], chunk, byte_count)
        connections = [attempt.result() for attempt in attempts]
        connect_seconds = time.time() - connect_time
        sleep_until(args.start_time)
        with ThreadPoolExecutor(args.concurrency) as receivers:
            list(receivers.map(lambda connection: fetch_share(connection, byte_count), connections))
        print(f"{connect_seconds:.2f} {time.time() - args.start_time:.2f}", flush=True)
        for connection in connections:
            connection.close()


if __name__ == "__main__":
    main()
