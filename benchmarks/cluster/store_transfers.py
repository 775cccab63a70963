"""Measure the stores' limit for a scan and a write: plain GETs of the input, or PUTs of --megabytes, with no other work.

Start it on all workers before --start-time. Each prints its seconds, its process's CPU seconds and its megabytes.
It takes the credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
"""
import argparse
import contextlib
import hashlib
import hmac
import http.client
import os
import random
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

BUCKET = "data"
PUT_BYTES = 16 * 10**6


@contextlib.contextmanager
def send_request(server: str, method: str, key: str, query: dict[str, str] | None = None, body: bytes | None = None):
    """Send a request with an AWS signature of version 4, and yield its response."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = [timestamp[:8], "us-east-1", "s3", "aws4_request"]
    headers = {"host": server, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    path = urllib.parse.quote(f"/{BUCKET}/{key}")
    query_text = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
    request = "\n".join([method, path, query_text, *(f"{name}:{value}" for name, value in headers.items()), "", ";".join(headers), "UNSIGNED-PAYLOAD"])
    signature = b"AWS4" + os.environ["AWS_SECRET_ACCESS_KEY"].encode()
    for text in [*scope, "\n".join(["AWS4-HMAC-SHA256", timestamp, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()])]:
        signature = hmac.digest(signature, text.encode(), "sha256")
    headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential={os.environ['AWS_ACCESS_KEY_ID']}/{'/'.join(scope)},"
                                f"SignedHeaders={';'.join(headers)},Signature={signature.hex()}")
    with contextlib.closing(http.client.HTTPConnection(server)) as connection:
        connection.request(method, f"{path}?{query_text}", body, headers)
        response = connection.getresponse()
        if response.status >= 300:
            raise OSError(f"{method} {server}{path} returned {response.status}: {response.read()!r}")
        yield response


def list_objects(server: str, prefix: str) -> list[tuple[str, str]]:
    keys: list[str] = []
    while True:
        with send_request(server, "GET", "", {"list-type": "2", "prefix": prefix, "start-after": keys[-1] if keys else ""}) as response:
            page = ElementTree.parse(response)
        keys += [element.text for element in page.findall("{*}Contents/{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return [(server, key) for key in keys]


def get_object(server: str, key: str) -> int:
    buffer = bytearray(1 << 20)
    with send_request(server, "GET", key) as response:
        return sum(iter(lambda: response.readinto(buffer), 0))


def change_object(server: str, method: str, key: str, content: bytes = b"") -> int:
    with send_request(server, method, key, body=content):
        return len(content)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operation", choices=["get", "put"])
    parser.add_argument("--servers", required=True, help="HOST:PORT of each data store, comma-separated")
    parser.add_argument("--prefixes", default="main/clicks/data/,main/orders/data/", help="the keys to get, comma-separated")
    parser.add_argument("--megabytes", type=int, default=200, help="what this worker puts")
    parser.add_argument("--index", type=int, required=True, help="this worker's index, from 0")
    parser.add_argument("--worker-count", type=int, required=True)
    parser.add_argument("--start-time", type=float, required=True, help="Unix time of the first request")
    parser.add_argument("--concurrency", type=int, default=4 * os.cpu_count(), help="concurrent requests per worker")
    args = parser.parse_args()
    servers = args.servers.split(",")
    with ThreadPoolExecutor(args.concurrency) as threads:
        if args.operation == "get":
            objects = [item for prefix in args.prefixes.split(",")
                       for listing in threads.map(list_objects, servers, [prefix] * len(servers)) for item in listing]
            objects = objects[args.index::args.worker_count]
            random.shuffle(objects)
            transfer = get_object
        else:
            object_count = max(1, round(args.megabytes * 10**6 / PUT_BYTES))
            content = random.randbytes(args.megabytes * 10**6 // object_count)
            numbers = range(args.index * object_count, (args.index + 1) * object_count)
            objects = [(servers[number % len(servers)], f"store-transfers/{number}") for number in numbers]
            transfer = lambda server, key: change_object(server, "PUT", key, content)
        time.sleep(args.start_time - time.time())
        start_cpu_seconds = time.process_time()
        byte_count = sum(threads.map(lambda item: transfer(*item), objects))
        print(f"{time.time() - args.start_time:.2f} {time.process_time() - start_cpu_seconds:.2f} {byte_count / 1e6:.0f}", flush=True)
    if args.operation == "put":
        # Deleting sooner would disturb the workers that are still writing.
        time.sleep((time.time() - args.start_time) / 2)
        for server, key in objects:
            change_object(server, "DELETE", key)


if __name__ == "__main__":
    main()
