"""Measure the network's limit for a shuffle: every host sends an equal share of --megabytes to every other.

Start it on all hosts before --start-time. Each prints the seconds until it had received all of its bytes.
"""
import argparse
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

CONCURRENT_TRANSFER_COUNT = 16


def send_on_request(connection: socket.socket, content: bytes) -> None:
    with connection:
        while connection.recv(1):
            connection.sendall(content)


def fetch_share(connection: socket.socket, byte_count: int) -> None:
    connection.sendall(b"1")
    if len(connection.recv(byte_count, socket.MSG_WAITALL)) != byte_count:
        raise EOFError(f"{connection.getpeername()} sent fewer than {byte_count} bytes")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", required=True, help="the other hosts, comma-separated")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time; connections open 5 s earlier")
    parser.add_argument("--megabytes", type=int, default=80)
    parser.add_argument("--port", type=int, default=7410)
    args = parser.parse_args()
    peers = args.peers.split(",")
    random.shuffle(peers)
    content = random.randbytes(args.megabytes * 10**6 // len(peers))
    with socket.create_server(("", args.port), backlog=len(peers)) as listener, ThreadPoolExecutor(len(peers)) as senders:
        sleep_until(args.start_time - 5)
        connections = [socket.create_connection((peer, args.port)) for peer in peers]
        for _ in peers:
            senders.submit(send_on_request, listener.accept()[0], content)
        sleep_until(args.start_time)
        with ThreadPoolExecutor(CONCURRENT_TRANSFER_COUNT) as receivers:
            list(receivers.map(lambda connection: fetch_share(connection, len(content)), connections))
        print(f"{time.time() - args.start_time:.2f}", flush=True)
        for connection in connections:
            connection.close()


if __name__ == "__main__":
    main()
