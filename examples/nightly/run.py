"""Runs two weeks of a nightly pipeline with Lineal, on tables that Spark changes too.

Usage: $(bin/tools pyspark) examples/nightly/run.py NEW_DIRECTORY
"""

import argparse
import json
import re
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from string import Template

from pyarrow.fs import FileSelector, copy_files
from pyarrow.parquet import ParquetFile

import logs
import services

SQL_DIRECTORY = Path(__file__).resolve().parent / "sql"
TABLES = ["clicks", "orders", "attributed_orders", "rejected_lines"]
ROWS_QUERY = " UNION ALL ".join(f"SELECT '{table}' AS name, to_json(struct(*)) AS json FROM {table}" for table in TABLES)
DAYS = [date(2027, 3, 1) + timedelta(days=index) for index in range(14)]


def run_nights(lake):
    lake.run_step("create_tables")
    for night, day in enumerate(DAYS, 1):
        print(f"Night {night}: {day}")
        if night == 3:
            lake.deliver_logs(day, cost_sign=-1)
            lake.run_step("ingest", day=day)
            lake.run_failing_step("publish", "The audit failed", day=day)
        lake.deliver_logs(day)
        lake.run_step("ingest", day=day)
        lake.run_step("publish", day=day)
        if night == 10:
            lake.run_spark_step("spark_bad_update")
            lake.run_step("roll_back")
        if night % 2 == 0:
            lake.run_spark_step("spark_corrections", day=day)
        if night == 5:
            lake.run_step("erase", visitor_id=logs.ERASED_VISITOR_ID)
        if night == 8:
            lake.run_step("add_column")
        if night >= 8:
            lake.run_concurrent_steps("backfill", DAYS[:night] if night == 8 else [day])
        lake.run_step("attribute", day=day)
        if night % 7 == 0:
            lake.run_maintenance_step("compact")
            lake.run_maintenance_step("expire", now=datetime.now(UTC).isoformat())
            lake.assert_no_file_contains(logs.ERASED_VISITOR_ID)
            lake.run_step("export")
            lake.compare_exports()


class Lake:
    """The pipeline's tables are in the namespace "analytics". Spark alone repeats each step in "reference"."""

    def __init__(self, stack, directory):
        self.directory = directory
        self.store = services.start_minio(stack, directory / "minio")
        catalog_url = services.start_catalog(stack)
        self.coordinator_url = services.start_cluster(stack, directory / "cluster", catalog_url)
        self.spark = services.start_spark(stack, catalog_url)
        self.spark.sql("CREATE NAMESPACE reference")

    def deliver_logs(self, day, cost_sign=1):
        logs.write_logs(self.directory / "logs", day, DAYS[0], cost_sign)
        copy_files(str(self.directory / "logs"), "lake/logs", destination_filesystem=self.store)

    def run_step(self, script, **parameters):
        self.run_lineal_script(script, **parameters)
        self.run_spark_script("reference", script, **parameters)
        self.compare_tables(f"Lineal {script}")

    def run_concurrent_steps(self, script, days):
        with ThreadPoolExecutor(len(days)) as executor:
            list(executor.map(lambda day: self.run_lineal_script(script, day=day), days))
        for day in days:
            self.run_spark_script("reference", script, day=day)
        self.compare_tables(f"Lineal {script} x {len(days)}")

    def run_failing_step(self, script, expected_message, **parameters):
        """The reference skips the step, so the comparison shows that the failed job has changed no row."""
        try:
            self.run_lineal_script(script, **parameters)
        except RuntimeError as error:
            if expected_message not in str(error):
                raise
        else:
            raise AssertionError(f"{script}.sql succeeded; expected the error {expected_message!r}")
        self.compare_tables(f"Lineal {script} (fails)")

    def run_maintenance_step(self, script, **parameters):
        """The reference skips the step, because it must change no row."""
        self.run_lineal_script(script, **parameters)
        self.compare_tables(f"Lineal {script}")

    def run_spark_step(self, script, **parameters):
        for namespace in "analytics", "reference":
            self.run_spark_script(namespace, script, **parameters)
        self.compare_tables(f"Spark  {script}")

    def run_lineal_script(self, script, **parameters):
        parameters.update(namespace="analytics", logs="s3://lake/logs", exports="s3://lake/exports")
        self.run_client("run", SQL_DIRECTORY / f"{script}.sql", *(f"--param={name}={value}" for name, value in parameters.items()))

    def run_client(self, *arguments):
        command = [services.BIN / "lineal", *arguments, "--coordinator", self.coordinator_url]
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode != 0:
            raise RuntimeError(f"lineal {arguments} exited with code {process.returncode}: {process.stderr}")
        return process.stdout

    def run_spark_script(self, namespace, script, **parameters):
        """Spark has no file system for S3 here, so its logs and exports are local."""
        parameters.update(namespace=namespace, logs=self.directory / "logs", exports=self.directory / "exports")
        sql = re.sub(r"(?m)^--.*", "", (SQL_DIRECTORY / f"{script}.sql").read_text())
        self.spark.sql(f"USE {namespace}")
        for statement in Template(sql).substitute(parameters).split(";")[:-1]:
            self.spark.sql(statement).collect()
        self.spark.catalog.clearCache()

    def read_spark_rows(self, namespace):
        self.spark.sql(f"USE {namespace}")
        return Counter(tuple(row) for row in self.spark.sql(ROWS_QUERY).collect())

    def compare_tables(self, step):
        expected_rows = self.read_spark_rows("reference")
        lineal_rows = json.loads(self.run_client("query", ROWS_QUERY, "--format=json"))
        assert_equal_rows(f"{step}, read by Lineal", Counter((row["name"], row["json"]) for row in lineal_rows), expected_rows)
        assert_equal_rows(f"{step}, read by Spark", self.read_spark_rows("analytics"), expected_rows)
        row_counts = Counter(table for table, _ in expected_rows.elements())
        print(f"  {step:26}", *(f"{table}={row_counts[table]}" for table in TABLES), flush=True)

    def assert_no_file_contains(self, text):
        for file in self.store.get_file_info(FileSelector("lake/warehouse/analytics", recursive=True)):
            if file.path.endswith(".parquet") and text in str(ParquetFile(file.path, filesystem=self.store).read().to_pydict()):
                raise AssertionError(f"{file.path} still contains {text!r}")

    def compare_exports(self):
        paths = [file.path for file in self.store.get_file_info(FileSelector("lake/exports/revenue"))]
        if "lake/exports/revenue/_SUCCESS" not in paths:
            raise AssertionError(f"The export has no _SUCCESS: {paths}")
        actual_text = b"".join(self.store.open_input_stream(path).read() for path in paths)
        expected_text = b"".join(path.read_bytes() for path in (self.directory / "exports/revenue").glob("*.csv"))
        assert_equal_rows("The export", Counter(actual_text.splitlines()), Counter(expected_text.splitlines()))


def assert_equal_rows(description, actual_rows, expected_rows):
    if actual_rows != expected_rows:
        raise AssertionError(
            f"{description}: unexpected rows {list(actual_rows - expected_rows)[:5]}, "
            f"missing rows {list(expected_rows - actual_rows)[:5]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="gets the bucket, the logs and the cluster's disks")
    directory = parser.parse_args().directory.resolve()
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        run_nights(Lake(stack, directory))
    print("After each step, Lineal and Spark read the rows of the reference.")


if __name__ == "__main__":
    main()
