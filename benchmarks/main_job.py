"""Run the main job on each engine in alternating rounds, verify every output, and print medians, ranges and ratios.

The input is generated once and kept in --directory. Options that this script does not know, such as --set, are
passed to `lineal run`.
"""
import argparse
import os
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

import common
import realistic_logs

PEERS = ["spark", "comet", "polars", "duckdb2", "duckdb"]
WARM_UP_JOB_COUNT = 2


def get_launcher(engine: str) -> Path:
    name = engine.partition("+")[0]
    return common.LINEAL if name == "lineal" else Path(name).resolve()


def run_lineal(engine: str, args: argparse.Namespace, data_directory: Path, warehouse: Path) -> dict:
    lineal = get_launcher(engine)
    worker_cores = min(4, args.cores)
    worker_count = args.cores // worker_cores
    memory_option = f"--worker-memory={args.memory_per_core * worker_cores}m"
    options = [*common.get_table_options(data_directory), *(f"--set={setting}" for setting in engine.split("+")[1:]),
               *args.run_options]
    job_file = common.MAIN_JOB
    if args.rand_seed is not None:
        job_file = warehouse / "seeded.sql"
        job_file.write_text(common.MAIN_JOB.read_text().replace("RAND()", f"RAND({args.rand_seed})"))

    def run_job(directory: Path, *placement_options: str) -> dict:
        return common.run_job(job_file, [*options, f"--warehouse={directory}", *placement_options], args.cores, lineal)

    if args.running_cluster:
        with (tempfile.TemporaryDirectory(dir=args.directory) as directory,
              common.LocalCluster(Path(directory), worker_count, worker_cores, args.cores, (memory_option,), True, lineal) as cluster):
            for index in range(WARM_UP_JOB_COUNT):
                run_job(Path(directory) / f"warm-up-{index}", f"--coordinator={cluster.url}")
                for data_file in (Path(directory) / f"warm-up-{index}").rglob("*.parquet"):
                    data_file.unlink(missing_ok=True)
            report = run_job(warehouse, f"--coordinator={cluster.url}")
    else:
        report = run_job(warehouse, f"--workers={worker_count}", f"--worker-cores={worker_cores}", memory_option)
    return {"wall_s": report["wall_seconds"], "cpu_s": report["cpu_seconds"],
            "shuffle_gb": sum(stage["output_bytes"] for stage in report["stages"][:-1]) / 1e9,
            "random_gb": sum(stage["output_bytes"] for stage in report["stages"] if stage["determinism"] == "RANDOM") / 1e9}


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
            result = run_lineal(engine, args, data_directory, Path(warehouse))
        return result | {"output_gb": common.check_and_delete_output(data_directory, output_directory) / 1e9}


def format_result(result: dict) -> str:
    return " ".join(f"{name}={value:.2f}" for name, value in result.items())


def format_distribution(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def print_summary(results: dict[str, list[dict]]) -> None:
    """Print each engine's median and range, and then its wall time over the last engine's in the same round."""
    for engine, runs in results.items():
        print(f"median {engine}:", " ".join(f"{name}={format_distribution([run[name] for run in runs])}" for name in runs[0]))
    *other_engines, last_engine = results
    for engine in other_engines:
        ratios = [run["wall_s"] / last_run["wall_s"] for run, last_run in zip(results[engine], results[last_engine])]
        print(f"ratio {engine} / {last_engine}: {format_distribution(ratios)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False, parents=[common.create_common_parser()])
    parser.set_defaults(clicks=None)
    parser.add_argument("--data", choices=["realistic", "simple"], default="realistic",
                        help=f"realistic_logs.py (the default; --clicks defaults to {common.REALISTIC_CLICK_COUNT}) "
                             f"or attribution.py ({common.SIMPLE_CLICK_COUNT})")
    parser.add_argument("--variant", type=int, help="selects the URL patterns and identifier formats; default: --seed")
    parser.add_argument("--id-type", choices=realistic_logs.ID_TYPES, help="default: string")
    parser.add_argument("--rand-seed", type=int, help="Lineal runs RAND(RAND_SEED) in place of RAND(); peers are unaffected")
    parser.add_argument("--memory-per-core", type=int, default=2048, help="MiB")
    parser.add_argument("--engines", type=lambda text: text.split(","), default="spark,comet,polars,duckdb2,lineal",
                        help=f"comma-separated: lineal, {', '.join(PEERS)} or the path of another bin/lineal; "
                             "each suffix +KEY=VALUE gives a Lineal a setting; "
                             "ratios are relative to the last; default: %(default)s")
    parser.add_argument("--running-cluster", action="store_true",
                        help=f"time Lineal on a cluster that has run the job {WARM_UP_JOB_COUNT} times, instead of in fresh processes")
    parser.add_argument("--prepare-only", action="store_true",
                        help="generate the input and its reference, build each Lineal, and exit")
    args, run_options = parser.parse_known_args()
    args.run_options = run_options
    if args.clicks is None:
        args.clicks = common.SIMPLE_CLICK_COUNT if args.data == "simple" else common.REALISTIC_CLICK_COUNT
    if min(args.clicks, args.runs, args.cores) < 1:
        parser.error(f"--clicks={args.clicks}, --runs={args.runs} and --cores={args.cores} must be positive")
    if args.cores > len(os.sched_getaffinity(0)):
        parser.error(f"--cores={args.cores} exceeds the {len(os.sched_getaffinity(0))} available cores")
    if args.data == "simple" and (args.variant is not None or args.id_type):
        parser.error("--variant and --id-type require --data=realistic")
    for engine in args.engines:
        if engine not in PEERS and not get_launcher(engine).is_file():
            parser.error(f"--engines contains {engine!r}, which is neither an engine name nor a file")
    return args


def prepare_input(args: argparse.Namespace) -> Path:
    if args.data == "simple":
        return common.prepare_data(args.directory, args.clicks, args.seed)
    variant = args.seed if args.variant is None else args.variant
    return common.prepare_realistic_data(args.directory, args.clicks, args.seed, variant, args.id_type or "string")


def main() -> None:
    args = parse_arguments()
    args.directory = args.directory.resolve()
    data_directory = prepare_input(args)
    for engine in args.engines:
        if engine not in PEERS:
            # The first command builds the project and its start-up cache.
            subprocess.run([get_launcher(engine), "--version"], check=True, stdout=subprocess.DEVNULL)
    print(f"input: {data_directory}")
    if args.prepare_only:
        return
    results = {engine: [] for engine in args.engines}
    for round_index in range(args.runs):
        for engine, runs in results.items():
            runs.append(measure_run(engine, args, data_directory))
            print(f"round {round_index + 1} {engine}: {format_result(runs[-1])} verified")
    print_summary(results)


if __name__ == "__main__":
    main()
