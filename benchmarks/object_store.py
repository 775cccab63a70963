"""A MinIO server on 127.0.0.1 with HTTPS, for the benchmarks that read and write an object store."""
import contextlib
import json
import os
import secrets
import shutil
import socket
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

import pyarrow.dataset
import pyarrow.fs
from pyiceberg.io.pyarrow import PyArrowFile
from pyiceberg.manifest import read_manifest_list

import common

BUCKETS = ["input", "state", "warehouse"]
STARTUP_TIMEOUT_SECONDS = 60


def find_tool(name: str) -> Path:
    return Path(subprocess.check_output([common.HOME / "bin" / "tools", name], text=True).strip())


class ObjectStore:
    """Runs for the duration of a with statement. A Lineal process needs the variables of `environment` to use it."""

    def __init__(self, directory: Path, core_count: int, port: int = 0):
        self.directory, self.core_count = directory, core_count
        with socket.create_server(("127.0.0.1", port)) as server:
            self.address = f"127.0.0.1:{server.getsockname()[1]}"
        self.user, self.password = secrets.token_hex(8), secrets.token_hex(16)
        self.certificate = directory / "certificates" / "public.crt"
        self.trust_store = directory / "trust-store.p12"
        trust_options = f"-Djavax.net.ssl.trustStore={self.trust_store} -Djavax.net.ssl.trustStorePassword={self.password}"
        self.environment = {
            "AWS_ACCESS_KEY_ID": self.user, "AWS_SECRET_ACCESS_KEY": self.password, "AWS_SESSION_TOKEN": "", "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL_S3": f"https://{self.address}", "LINEAL_S3_ENDPOINTS": "",
            "LINEAL_JAVA_OPTIONS": f"{os.environ.get('LINEAL_JAVA_OPTIONS', '')} {trust_options}"}

    def __enter__(self):
        self.create_certificate()
        for bucket in BUCKETS:
            (self.directory / "data" / bucket).mkdir(parents=True)
        command = [find_tool("minio"), "server", self.directory / "data", f"--address={self.address}", "--quiet",
                   f"--certs-dir={self.certificate.parent}"]
        self.process = subprocess.Popen(common.pin_command(command, self.core_count), stdout=subprocess.DEVNULL, env=os.environ | {
            "MINIO_ROOT_USER": self.user, "MINIO_ROOT_PASSWORD": self.password, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off", "MINIO_SCANNER_SPEED": "slowest", "MINIO_API_REQUESTS_MAX": "2000"})
        try:
            self.wait_until_ready()
            self.filesystem = pyarrow.fs.S3FileSystem(access_key=self.user, secret_key=self.password, region="us-east-1",
                                                      endpoint_override=self.address, tls_ca_file_path=str(self.certificate))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def create_certificate(self) -> None:
        self.certificate.parent.mkdir()
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=127.0.0.1",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", self.certificate.with_name("private.key"),
                        "-out", self.certificate], check=True, capture_output=True)
        subprocess.run([find_tool("java").with_name("keytool"), "-importcert", "-noprompt", "-file", self.certificate,
                        "-keystore", self.trust_store, "-storepass", self.password], check=True, capture_output=True)

    def wait_until_ready(self) -> None:
        context = ssl.create_default_context(cafile=self.certificate)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.process.poll() is None:
            with contextlib.suppress(OSError), opener.open(f"https://{self.address}/minio/health/cluster", timeout=2):
                return
            time.sleep(0.1)
        raise RuntimeError(f"MinIO did not start on {self.address} within {STARTUP_TIMEOUT_SECONDS} s")

    def upload_input(self, data_directory: Path) -> None:
        """Copy the main job's tables to s3://input."""
        for table in common.INPUT_TABLES:
            for path in (data_directory / table).rglob("*.parquet"):
                pyarrow.fs.copy_files(str(path), f"input/{path.relative_to(data_directory)}", destination_filesystem=self.filesystem)

    def new_input(self, uri: str) -> PyArrowFile:
        """Implements the part of PyIceberg's FileIO that reads manifests."""
        return PyArrowFile(uri, uri.removeprefix("s3://"), self.filesystem)

    def open_table(self, table_uri: str) -> pyarrow.dataset.Dataset:
        """Return the files of an Iceberg table's current snapshot."""
        files = self.filesystem.get_file_info(pyarrow.fs.FileSelector(f"{table_uri.removeprefix('s3://')}/metadata"))
        latest = max((file for file in files if file.base_name.startswith("v") and file.base_name.endswith(".metadata.json")),
                     key=lambda file: int(file.base_name[1:].split(".")[0]))
        metadata = json.loads(self.filesystem.open_input_stream(latest.path).read())
        snapshot = next(snapshot for snapshot in metadata["snapshots"] if snapshot["snapshot-id"] == metadata["current-snapshot-id"])
        paths = [entry.data_file.file_path.removeprefix("s3://") for manifest in read_manifest_list(self.new_input(snapshot["manifest-list"]))
                 for entry in manifest.fetch_manifest_entry(self)]
        return pyarrow.dataset.dataset(paths, filesystem=self.filesystem)

    def delete_data_files(self) -> int:
        """Delete the Parquet files of s3://warehouse, and return their size."""
        files = [file for file in self.filesystem.get_file_info(pyarrow.fs.FileSelector("warehouse", recursive=True)) if file.extension == "parquet"]
        for file in files:
            self.filesystem.delete_file(file.path)
        # MinIO keeps deleted objects on its disk for minutes.
        for path in self.directory.glob("data/.minio.sys/tmp/.trash/*"):
            shutil.rmtree(path, ignore_errors=True)
        return sum(file.size for file in files)
