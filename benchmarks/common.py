"""Shared parts of the benchmark scripts: paths, input data and checked runs of the main job."""
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import attribution

HOME = Path(__file__).resolve().parent.parent
LINEAL = HOME / "bin" / "lineal"
MAIN_JOB = HOME / "examples" / "attribution.sql"
INPUT_TABLES = ["clicks", "orders", "hot_visitors", "salts"]
DEFAULT_DIRECTORY = Path(tempfile.gettempdir()) / "lineal-benchmarks"


def prepare_data(directory: Path, click_count: int, seed: int) -> Path:
    """Return the input directory for click_count and seed, generating it and its reference once."""
    data_directory = directory / f"clicks-{click_count}-seed-{seed}"
    if not (data_directory / "expected.json").exists():
        attribution.generate_data(data_directory, click_count, seed, file_count=16)
        attribution.get_expected_summary(data_directory)
    return data_directory


def pin_command(command: list, core_count: int) -> list[str]:
    """Restrict command to the first core_count cores that this process may use."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def get_table_options(data_directory: Path, tables: list[str] = INPUT_TABLES) -> list[str]:
    return [f"--table={table}={data_directory / table}" for table in tables]


def run_job(sql_file: Path, options: list, core_count: int, lineal: Path = LINEAL) -> dict:
    """Run a job that must succeed, and return its report."""
    with tempfile.NamedTemporaryFile(suffix=".json") as report:
        command = pin_command([lineal, "run", sql_file, f"--report={report.name}", *options], core_count)
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode:
            sys.exit(f"{sql_file.name} exited with code {result.returncode}:\n{result.stdout[-4000:]}")
        return json.loads(Path(report.name).read_text())


def check_and_delete_output(data_directory: Path, output_directory: Path) -> int:
    """Exit if the main job's output differs from the reference; else delete it and return its size."""
    if differences := attribution.check_output(data_directory, output_directory):
        sys.exit(f"{output_directory} differs from the reference: {differences}")
    byte_count = sum(path.stat().st_size for path in output_directory.rglob("*.parquet"))
    shutil.rmtree(output_directory)
    return byte_count
