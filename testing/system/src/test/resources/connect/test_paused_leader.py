"""Prints whether a query ends after the leader is paused, behind a load balancer that keeps its existing connections."""

import contextlib
import json
import os
import pathlib
import re
import signal
import socket
import subprocess
import threading

from pyspark.sql import SparkSession

QUERY_TIMEOUT_SECONDS = 15


def copy_bytes(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def forward_connections():
    while True:
        client, _ = listener.accept()
        backend = socket.create_connection(("127.0.0.1", backend_port))
        for source, target in [(client, backend), (backend, client)]:
            threading.Thread(target=copy_bytes, args=(source, target), daemon=True).start()


status = json.loads(subprocess.check_output([os.environ["LINEAL"], "cluster", "status", "--format=json", "--directory", os.environ["CLUSTER_DIRECTORY"]]))
leader_pid = next(entry["pid"] for entry in status["coordinators"] if entry["role"] == "leader")
backend_port = int(re.search(r"--connect-address=[\d.]+:(\d+)", pathlib.Path(f"/proc/{leader_pid}/cmdline").read_text())[1])
listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=forward_connections, daemon=True).start()
relay_port, url_parameters = re.search(r":(\d+)(/;.*)", os.environ.pop("SPARK_REMOTE")).groups()
spark = SparkSession.builder.remote(f"sc://localhost:{listener.getsockname()[1]}{url_parameters}").create()
assert spark.range(3).count() == 3

# The cluster's relay sends new connections to the next leader.
backend_port = int(relay_port)
counts = []
query = threading.Thread(target=lambda: counts.append(spark.range(3).count()), daemon=True)
os.kill(leader_pid, signal.SIGSTOP)
try:
    query.start()
    query.join(QUERY_TIMEOUT_SECONDS)
    print("blocked" if query.is_alive() else counts, flush=True)
finally:
    os.kill(leader_pid, signal.SIGCONT)
# PySpark's exit handlers would wait for the query.
os._exit(0)
