"""Starts Lineal coordinators, workers, MinIO and a REST catalog as separate processes on 127.0.0.1."""
import glob
import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import requests

KIT_DIRECTORY = Path(__file__).resolve().parent
TOKEN = "history-client-token-0123456789"
TERMINAL_STATES = ("SUCCEEDED", "FAILED", "CANCELLED")
S3_USER, S3_PASSWORD = "historyuser", "historypassword"
allocated_ports = set()


def allocate_port():
    """Returns a free port: from $FIRST_PORT upwards if that is set, or else one that the kernel picks."""
    while True:
        first_port = int(os.environ.get("FIRST_PORT", 0))
        port = max(allocated_ports, default=first_port - 1) + 1 if first_port else 0
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                allocated_ports.add(port)
                continue
            port = probe.getsockname()[1]
        if port not in allocated_ports:
            allocated_ports.add(port)
            return port


def wait_until(predicate, timeout_seconds, interval_seconds=0.1):
    """Returns the first true value of predicate, or None after timeout_seconds."""
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        try:
            if value := predicate():
                return value
        except (OSError, ValueError):
            pass
        time.sleep(interval_seconds)
    return None


class Node:
    """One restartable process."""

    def __init__(self, name, command, environment, log_directory):
        self.name, self.command, self.environment = name, command, environment
        self.log_path = log_directory / f"{name}.log"
        self.process = None
        self.stopped_on_purpose = False

    def start_process(self, environment_overrides=None):
        self.stopped_on_purpose = False
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(self.command, env=self.environment | (environment_overrides or {}),
                                            stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
        return self

    def set_io_fault(self, operations=0, per_million=0, error_number=5, min_offset=0, substring=""):
        """Replaces the rule of io_faults.so, and returns the number of faults that the previous rule injected."""
        with open(self.environment["IO_FAULT_FILE"], "r+b", buffering=0) as file:
            injected_count = struct.unpack("4i", file.read(16))[3]
            os.pwrite(file.fileno(), bytes(4), 0)
            os.pwrite(file.fileno(), struct.pack("=3iq512s", per_million, error_number, 0, min_offset, substring.encode()), 4)
            os.pwrite(file.fileno(), struct.pack("i", operations), 0)
        return injected_count

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number):
        if self.is_running():
            self.stopped_on_purpose |= number in (signal.SIGKILL, signal.SIGTERM)
            self.process.send_signal(number)

    def kill_process(self):
        self.send_signal(signal.SIGKILL)
        if self.process:
            self.process.wait()


class CatalogGateway(http.server.ThreadingHTTPServer):
    """An HTTP proxy of the catalog. select_action(method, path, body) returns None to forward a request,
    an HTTP status to refuse it, "drop_reply", or ("status_after_forwarding", status)."""
    daemon_threads = True

    def __init__(self, target_port):
        self.target_port, self.select_action = target_port, lambda method, path, body: None
        super().__init__(("127.0.0.1", allocate_port()), GatewayHandler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        pass


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        action = self.server.select_action(self.command, self.path, body)
        status, reply = action, b"{}"
        if not isinstance(action, int):
            connection = http.client.HTTPConnection("127.0.0.1", self.server.target_port, timeout=120)
            connection.request(self.command, self.path, body or None, {"Content-Type": "application/json"})
            response = connection.getresponse()
            status, reply = response.status, response.read()
            connection.close()
        if action == "drop_reply":
            return
        if isinstance(action, tuple):
            status, reply = action[1], b"{}"
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_POST = forward_request

    def log_message(self, *arguments):
        pass


class Cluster:
    """With use_proxies, each node reaches the coordinators and MinIO through its own proxy process."""

    def __init__(self, checkout, directory, store="file", catalog="directory", coordinator_count=2, worker_count=3,
                 worker_cores=2, use_proxies=False, heap="512m", environment=None, first_worker_uid=0, use_tls=False):
        self.checkout, self.directory, self.store, self.catalog = Path(checkout), Path(directory), store, catalog
        self.use_proxies, self.worker_cores, self.first_worker_uid = use_proxies, worker_cores, first_worker_uid
        self.lineal = str(self.checkout / "bin/lineal")
        self.log_directory = self.directory / "logs"
        for name in ("logs", "tmp", "xdg"):
            (self.directory / name).mkdir(parents=True, exist_ok=True)
        self.minio_port = allocate_port()
        self.environment = {key: value for key, value in os.environ.items() if not key.startswith("AWS_")} | {
            "LINEAL_TOKEN": TOKEN, "LINEAL_WORKER_SECRET": "history-worker-secret-0123456789",
            "LINEAL_JAVA_OPTIONS": f"-Xmx{heap} -Djava.io.tmpdir={self.directory}/tmp", "TMPDIR": f"{self.directory}/tmp",
            "XDG_STATE_HOME": f"{self.directory}/xdg", "AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": S3_USER, "AWS_SECRET_ACCESS_KEY": S3_PASSWORD,
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.minio_port}"} | (environment or {})
        self.root = "s3://lake" if store == "minio" else f"{self.directory}/lake"
        self.warehouse = self.table_root = f"{self.root}/warehouse"
        self.nodes, self.coordinators, self.workers = [], [], []
        self.coordinator_count, self.worker_count = coordinator_count, worker_count
        self.minio = self.catalog_node = self.gateway = None
        self.java = subprocess.check_output([self.checkout / "bin/tools", "java"], text=True).strip()
        self.tls_arguments, self.certificate = [], True
        if use_tls:
            key_store, self.certificate = f"{self.directory}/cluster.p12", f"{self.directory}/cluster.pem"
            self.environment["LINEAL_TLS_PASSWORD"] = "test-password"
            for arguments in ("-genkeypair -keyalg EC -dname CN=lineal -ext SAN=ip:127.0.0.1", f"-exportcert -rfc -file {self.certificate}"):
                subprocess.run([self.java[:-4] + "keytool", *arguments.split(), "-alias", "lineal", "-keystore", key_store, "-storepass", "test-password"], check=True, capture_output=True)
            self.tls_arguments = ["--tls-key-store", key_store]

    def add_node(self, name, command, environment=None):
        if command[0] == self.lineal and "IO_FAULT_LIBRARY" in os.environ:
            (self.directory / f"rule-{name}").write_bytes(bytes(536))
            environment = (environment or {}) | {"LD_PRELOAD": os.environ["IO_FAULT_LIBRARY"], "IO_FAULT_FILE": f"{self.directory}/rule-{name}"}
        node = Node(name, [str(part) for part in command], self.environment | (environment or {}), self.log_directory)
        self.nodes.append(node)
        return node

    def start_minio(self):
        (self.directory / "minio/lake").mkdir(parents=True, exist_ok=True)
        self.minio = self.add_node("minio", [
            os.environ["MINIO"], "server", self.directory / "minio", "--address", f"127.0.0.1:{self.minio_port}",
            "--certs-dir", self.directory / "tmp", "--quiet"], {
            "MINIO_ROOT_USER": S3_USER, "MINIO_ROOT_PASSWORD": S3_PASSWORD, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
            "GOMEMLIMIT": "700MiB"}).start_process()
        assert wait_until(lambda: requests.get(f"http://127.0.0.1:{self.minio_port}/minio/health/cluster", timeout=2).ok, 60), "MinIO did not start"

    def start_catalog(self):
        java = subprocess.check_output([self.checkout / "bin/tools", "java"], text=True).strip()
        repository = Path.home() / ".m2/repository"
        class_path = [f"{self.checkout}/fixtures/target/classes", f"{self.checkout}/dist/lib/*"]
        for pattern in ("org/eclipse/jetty/**/jetty*-12.1.5.jar", "org/apache/iceberg/iceberg-core/1.12.0/*-tests.jar",
                        "jakarta/servlet/jakarta.servlet-api/6*/*.jar"):
            class_path += glob.glob(f"{repository}/{pattern}", recursive=True)
        class_path += glob.glob(f"{repository}/com/h2database/h2/*/*.jar")
        self.catalog_port = allocate_port()
        self.catalog_node = self.add_node("catalog", [java, "-Xmx400m", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-cp", ":".join(class_path), KIT_DIRECTORY / "CatalogMain.java",
            self.table_root if self.store == "minio" else "file://" + self.table_root, self.directory / "catalog", self.catalog_port]).start_process()
        self.wait_for_catalog()
        self.gateway = CatalogGateway(self.catalog_port)
        self.warehouse = f"http://127.0.0.1:{self.gateway.server_port}?namespace=analytics"
        self.table_root += "/analytics"

    def wait_for_catalog(self):
        assert wait_until(lambda: requests.get(f"http://127.0.0.1:{self.catalog_port}/v1/config", timeout=2).ok, 60), "The catalog did not start"

    def add_proxy(self, name, target_ports):
        """Returns the proxy's node, or None without use_proxies, and the port to use for each target port."""
        if not self.use_proxies:
            return None, list(target_ports)
        ports = [allocate_port() for _ in target_ports]
        command = [sys.executable, "-S", KIT_DIRECTORY / "tcp_proxy.py"] + [f"{a}:{b}" for a, b in zip(ports, target_ports)]
        return self.add_node(f"{name}-proxy", command).start_process(), ports

    def add_coordinator(self):
        name, http_port, control_port = f"c{len(self.coordinators)}", allocate_port(), allocate_port()
        proxy, (store_port,) = self.add_proxy(name, [self.minio_port])
        node = self.add_node(name, [self.lineal, "coordinator", "--state", f"{self.root}/state", "--warehouse", self.warehouse,
                                    "--http-address", f"127.0.0.1:{http_port}", "--control-address", f"127.0.0.1:{control_port}", *self.tls_arguments],
                             {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{store_port}"})
        node.proxy, node.store_port, node.http_port, node.control_port = proxy, store_port, http_port, control_port
        node.url = f"http{'s' if self.tls_arguments else ''}://127.0.0.1:{http_port}"
        self.coordinators.append(node)
        return node

    def add_worker(self):
        name, shuffle_port = f"w{len(self.workers)}", allocate_port()
        proxy, (store_port, *control_ports) = self.add_proxy(name, [self.minio_port] + [c.control_port for c in self.coordinators])
        node = self.add_node(name, [self.lineal, "worker", "--cores", self.worker_cores, "--data-directory", self.directory / name,
                                    "--coordinator-address", ",".join(f"127.0.0.1:{port}" for port in control_ports),
                                    "--shuffle-address", f"127.0.0.1:{shuffle_port}", *self.tls_arguments], {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{store_port}"})
        node.proxy, node.store_port, node.control_ports, node.shuffle_port = proxy, store_port, control_ports, shuffle_port
        node.data_directory = self.directory / name
        if self.first_worker_uid:
            # Routing rules can select the packets of one user id, which gives partitions between two workers.
            node.uid = self.first_worker_uid + len(self.workers)
            node.command = ["setpriv", f"--reuid={node.uid}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"] + node.command
        self.workers.append(node)
        return node

    def start_cluster(self):
        if self.store == "minio":
            self.start_minio()
        if self.catalog == "rest":
            self.start_catalog()
        for _ in range(self.coordinator_count):
            self.add_coordinator().start_process()
        for _ in range(self.worker_count):
            self.add_worker().start_process()
        assert self.wait_for_workers(self.worker_count), "The workers did not register"
        return self

    def wait_for_workers(self, count, timeout_seconds=90):
        return wait_until(lambda: len(self.call_leader("GET", "/api/v1/cluster").json().get("workers", [])) == count, timeout_seconds)

    def stop_cluster(self):
        for node in self.nodes:
            node.kill_process()

    def find_leader(self, timeout_seconds=0.7):
        for node in self.coordinators:
            try:
                if requests.get(node.url + "/ready", timeout=timeout_seconds, verify=self.certificate).ok:
                    return node
            except requests.RequestException:
                pass
        return None

    def call_node(self, node, method, path, body=None, timeout_seconds=10, **options):
        return requests.request(method, node.url + path, json=body, timeout=timeout_seconds, allow_redirects=False, verify=self.certificate,
                                headers={"Authorization": f"Bearer {TOKEN}"}, **options)

    def call_leader(self, method, path, body=None, timeout_seconds=30):
        leader = wait_until(self.find_leader, timeout_seconds)
        if leader is None:
            raise OSError(f"No leader within timeout_seconds={timeout_seconds}")
        return self.call_node(leader, method, path, body, timeout_seconds)

    def submit_job(self, sql, **fields):
        return self.call_leader("POST", "/api/v1/jobs", {"sql": sql} | fields).json()

    def get_status(self, job_id, wait_millis=0):
        return self.call_leader("GET", f"/api/v1/jobs/{job_id}?wait_millis={wait_millis}").json()

    def wait_for_job(self, job_id, timeout_seconds=120):
        """Returns the final status, or the running one after timeout_seconds."""
        wait_until(lambda: self.get_status(job_id, 1000).get("state") in TERMINAL_STATES, timeout_seconds, 0.01)
        return self.get_status(job_id)

    def run_job(self, sql, timeout_seconds=120, **fields):
        status = self.submit_job(sql, **fields)
        return self.wait_for_job(status["job_id"], timeout_seconds) if "job_id" in status else status

    def get_filesystem(self):
        import pyarrow.fs
        if self.store == "file":
            return pyarrow.fs.LocalFileSystem()
        return pyarrow.fs.S3FileSystem(access_key=S3_USER, secret_key=S3_PASSWORD, region="us-east-1", scheme="http",
                                       endpoint_override=f"127.0.0.1:{self.minio_port}", request_timeout=5, connect_timeout=2)

    def list_objects(self, uri):
        """Returns the paths of the objects below uri. MinIO's are listed on its disk, which works while it is down."""
        if uri.startswith("s3://"):
            prefix = f"{self.directory}/minio/"
            return [directory.removeprefix(prefix) for directory, _, names in os.walk(prefix + uri[5:]) if "xl.meta" in names]
        return [f"{directory}/{name}" for directory, _, names in os.walk(uri) for name in names]


def run_reproduction(check_cluster, **cluster_options):
    """Calls check_cluster(cluster, is_control) on an unstarted cluster in a new directory, and exits with 1 if it
    returns True, 0 if it returns False, and 2 if it raises an exception."""
    directory = tempfile.mkdtemp(prefix="lineal-repro-")
    cluster = Cluster(sys.argv[1], directory, **cluster_options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        exit_code = 1 if check_cluster(cluster, os.environ.get("CONTROL") == "1") else 0
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        cluster.stop_cluster()
        if "KEEP" not in os.environ:
            shutil.rmtree(directory, ignore_errors=True)
    sys.exit(exit_code)


def write_parquet_files(directory, file_count, file_row_count):
    """Writes the columns id (unique), k (id % 1000) and text, and returns the directory as a string."""
    import pyarrow
    import pyarrow.parquet
    Path(directory).mkdir(parents=True)
    for index in range(file_count):
        ids = range(index * file_row_count, (index + 1) * file_row_count)
        table = pyarrow.table({"id": list(ids), "k": [i % 1000 for i in ids], "text": [f"{i * 2654435761 % 2**32:x}" for i in ids]})
        pyarrow.parquet.write_table(table, f"{directory}/part-{index}.parquet")
    return str(directory)
