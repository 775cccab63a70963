"""Starts MinIO, a REST catalog, a Lineal cluster and Spark on loopback. An ExitStack stops them."""

import json
import os
import socket
import subprocess
import time
from pathlib import Path

from pyarrow.fs import S3FileSystem
from pyspark.sql import SparkSession

BIN = Path(__file__).resolve().parents[2] / "bin"
START_TIMEOUT_SECONDS = 60


def run_tool(name, *arguments):
    """Returns the standard output of a program in bin/."""
    return subprocess.run([BIN / name, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def start_process(stack, command, **options):
    process = stack.enter_context(subprocess.Popen(command, text=True, **options))
    stack.callback(process.terminate)
    return process


def start_minio(stack, directory):
    """Creates the bucket "lake", and sets the variables by which later processes reach it."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    for name in [name for name in os.environ if name.startswith(("AWS_", "LINEAL_S3_", "LINEAL_CATALOG_"))]:
        del os.environ[name]
    user, password = "nightly", os.urandom(16).hex()
    os.environ.update(
        MINIO_ROOT_USER=user, MINIO_ROOT_PASSWORD=password, MINIO_UPDATE="off", MINIO_BROWSER="off",
        MINIO_CALLHOME_ENABLE="off", AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password, AWS_REGION="us-east-1",
        AWS_ENDPOINT_URL=f"http://{address}", AWS_EC2_METADATA_DISABLED="true")
    (directory / "data/lake").mkdir(parents=True)
    log_path = directory / "minio.log"
    command = [run_tool("tools", "minio"), "server", "--address", address, "--certs-dir", directory / "certs", directory / "data"]
    start_process(stack, command, stdout=stack.enter_context(log_path.open("w")), stderr=subprocess.STDOUT)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while "API:" not in log_path.read_text():
        if time.monotonic() > deadline:
            raise TimeoutError(f"MinIO did not start in {START_TIMEOUT_SECONDS} s; see {log_path}")
        time.sleep(0.1)
    return S3FileSystem(access_key=user, secret_key=password, region="us-east-1", endpoint_override=f"http://{address}")


def start_catalog(stack):
    """Returns the URL of a catalog that has the namespace "analytics"."""
    command = [BIN / "run-class", "fixtures", "io.lineal.fixtures.RestCatalogServer", "s3://lake/warehouse"]
    catalog_url = start_process(stack, command, stdout=subprocess.PIPE).stdout.readline().strip().rstrip("/")
    if not catalog_url:
        raise RuntimeError("The REST catalog exited before it printed its URL")
    return catalog_url


def start_cluster(stack, directory, catalog_url):
    """Returns the coordinator's URL."""
    stack.callback(run_tool, "lineal", "cluster", "stop", "--directory", directory)
    status = run_tool(
        "lineal", "cluster", "start", "--directory", directory, "--workers", "2", "--worker-cores", "2",
        "--worker-memory", "1g", "--no-warm-up",
        "--state", "s3://lake/state",
        "--warehouse", f"{catalog_url}?namespace=analytics", "--format", "json")
    return json.loads(status)["url"]


def start_spark(stack, catalog_url):
    os.environ.update(JAVA_HOME=str(Path(run_tool("tools", "java")).parents[1]), SPARK_LOCAL_IP="127.0.0.1")
    spark = SparkSession.builder.master("local[2]").config(map={
        "spark.driver.extraClassPath": f"{run_tool('spark-jars', 'iceberg')}/*:{run_tool('spark-jars', 's3')}/*",
        "spark.log.level": "OFF",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.defaultCatalog": "lake",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "rest",
        "spark.sql.catalog.lake.uri": catalog_url,
        "spark.sql.catalog.lake.cache-enabled": "false",
        "spark.sql.catalog.lake.io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        "spark.sql.catalog.lake.s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "spark.sql.catalog.lake.s3.path-style-access": "true",
        # Arrow's allocator does not start on Java 25.
        "spark.sql.iceberg.vectorization.enabled": "false",
    }).getOrCreate()
    stack.callback(spark.stop)
    return spark
