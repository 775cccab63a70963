"""Generate input, run the main job on each engine in turn, check every output and print the times.

Options that this script does not know, such as --set, are passed to `lineal run`.
"""
import argparse
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

import common

PEERS = ["spark", "comet", "duckdb"]


def run_lineal(lineal: Path, args: argparse.Namespace, data_directory: Path, warehouse: Path) -> dict:
    worker_cores = min(4, args.cores)
    options = [*common.get_table_options(data_directory), f"--warehouse={warehouse}",
               f"--workers={args.cores // worker_cores}", f"--worker-cores={worker_cores}",
               f"--worker-memory={args.memory_per_core * worker_cores}m", *args.run_options]
    report = common.run_job(common.MAIN_JOB, options, args.cores, lineal)
    return {"wall_s": report["wall_seconds"], "cpu_s": report["cpu_seconds"],
            "shuffle_gb": sum(stage["output_bytes"] for stage in report["stages"][:-1]) / 1e9}


def run_peer(peer: str, core_count: int, data_directory: Path, output_directory: Path) -> dict:
    command = [common.HOME / "benchmarks" / "run-peer.sh", peer, data_directory, output_directory, core_count]
    output = subprocess.check_output(common.pin_command(command, core_count), text=True)
    return {name: float(value) for name, value in re.findall(r"(wall_s|cpu_s)=([0-9.]+)", output)}


def measure_run(engine: str, args: argparse.Namespace, data_directory: Path) -> dict:
    with tempfile.TemporaryDirectory(dir=args.directory) as warehouse:
        output_directory = Path(warehouse) / "attributed_clicks"
        if engine in PEERS:
            result = run_peer(engine, args.cores, data_directory, Path(warehouse))
        else:
            lineal = common.LINEAL if engine == "lineal" else Path(engine)
            result = run_lineal(lineal, args, data_directory, Path(warehouse))
        return result | {"output_gb": common.check_and_delete_output(data_directory, output_directory) / 1e9}


def format_result(result: dict) -> str:
    return " ".join(f"{name}={value:.2f}" for name, value in result.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False, parents=[common.create_common_parser()])
    parser.add_argument("--memory-per-core", type=int, default=2048, help="MiB")
    parser.add_argument("--engines", default="lineal",
                        help=f"comma-separated: lineal, {', '.join(PEERS)} or the path of another bin/lineal")
    args, run_options = parser.parse_known_args()
    args.run_options = run_options
    data_directory = common.prepare_data(args.directory, args.clicks, args.seed)
    results = {engine: [] for engine in args.engines.split(",")}
    for run_index in range(args.runs):
        for engine, engine_results in results.items():
            engine_results.append(measure_run(engine, args, data_directory))
            print(f"run {run_index + 1} {engine}: {format_result(engine_results[-1])} verified")
    for engine, runs in results.items():
        print(f"median {engine}:", format_result({name: statistics.median(run[name] for run in runs) for name in runs[0]}))


if __name__ == "__main__":
    main()
