"""Run the main job on each engine in alternating rounds, verify every output, and print medians, ranges and ratios.

The input is generated once and kept in --directory. Options that this script does not know, such as --set, are
passed to `lineal run`.
"""
import argparse
import contextlib
import os
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import attribution
import common
import input_rewrites
import realistic_logs
from object_store import ObjectStore

PEERS = ["spark", "comet", "polars", "duckdb2", "duckdb"]
DEFAULT_ENGINES = ["spark", "comet", "polars", "duckdb2", "lineal"]
WARM_UP_JOB_COUNT = 2
PRODUCTION_SETTINGS = {"checkpoint": "always", "shuffle.partitions": "60000", "join.shared_filter": "never"}


def get_launcher(engine: str) -> Path:
    name = engine.partition("+")[0].partition("@")[0]
    return common.LINEAL if name == "lineal" else Path(name).resolve()


def run_lineal(engine: str, args: argparse.Namespace, data_directory: Path, directory: Path, store: ObjectStore | None) -> dict:
    """Write the output below get_warehouse(directory, store)."""
    lineal = get_launcher(engine)
    mode = engine.partition("+")[0].partition("@")[2]
    is_warm = mode == "cluster" or args.running_cluster
    worker_cores = min(4, args.cores)
    worker_count = args.cores // worker_cores
    memory_option = f"--worker-memory={args.memory_per_core * worker_cores}m"
    settings = (PRODUCTION_SETTINGS if store else {}) | dict(setting.split("=", 1) for setting in engine.split("+")[1:])
    options = [*common.get_table_options("s3://input" if store else data_directory),
               *(f"--set={key}={value}" for key, value in settings.items()), *args.run_options]
    job_file = common.MAIN_JOB
    if args.rand_seed is not None:
        job_file = directory / "seeded.sql"
        job_file.write_text(common.MAIN_JOB.read_text().replace("RAND()", f"RAND({args.rand_seed})"))

    def run_job(warehouse: str, *placement_options: str) -> dict:
        return common.run_job(job_file, [*options, f"--warehouse={warehouse}", *placement_options], args.cores, lineal)

    warehouse = get_warehouse(directory, store)
    if mode == "local":
        report = run_job(warehouse)
    elif is_warm or store:
        cluster_options = (memory_option, *([f"--state=s3://state/{directory.name}"] if store else []))
        with common.LocalCluster(directory / "cluster", worker_count, worker_cores, args.cores, cluster_options,
                                 is_warm, lineal) as cluster:
            for index in range(WARM_UP_JOB_COUNT if is_warm else 0):
                run_job(f"{warehouse}/warm-up-{index}", f"--coordinator={cluster.url}")
                delete_data_files(directory, store)
            report = run_job(warehouse, f"--coordinator={cluster.url}")
    else:
        report = run_job(warehouse, f"--workers={worker_count}", f"--worker-cores={worker_cores}", memory_option)
    if args.print_stages:
        print("stages:", *(f"{stage['id']}:{stage['start_seconds']:.1f}-{stage['end_seconds']:.1f}/{stage['cpu_seconds']:.1f}"
                           for stage in report["stages"] if stage["cpu_seconds"] >= 0.5))
    shuffle_bytes = sum(stage["output_bytes"] for stage in report["stages"][:-1])
    return {"wall_s": report["wall_seconds"], "cpu_s": report["cpu_seconds"], "shuffle_gb": shuffle_bytes / 1e9,
            "shuffle_per_memory": shuffle_bytes / (worker_count * worker_cores * args.memory_per_core << 20),
            "random_gb": sum(stage["output_bytes"] for stage in report["stages"] if stage["determinism"] == "RANDOM") / 1e9}


def get_warehouse(directory: Path, store: ObjectStore | None) -> str:
    return f"s3://warehouse/{directory.name}" if store else str(directory)


def delete_data_files(directory: Path, store: ObjectStore | None) -> None:
    if store:
        store.delete_data_files()
    for data_file in directory.glob("warm-up-*/**/*.parquet"):
        data_file.unlink(missing_ok=True)


def run_peer(peer: str, core_count: int, data_directory: Path, output_directory: Path) -> dict:
    command = [common.HOME / "benchmarks" / "run-peer.sh", peer, data_directory, output_directory, core_count]
    output = subprocess.check_output(common.pin_command(command, core_count), text=True)
    return {name: float(value) for name, value in re.findall(r"(wall_s|cpu_s)=([0-9.]+)", output)}


def measure_run(engine: str, args: argparse.Namespace, data_directory: Path, store: ObjectStore | None) -> dict:
    with tempfile.TemporaryDirectory(dir=args.directory) as directory_name:
        directory = Path(directory_name)
        if engine in PEERS:
            result = run_peer(engine, args.cores, data_directory, directory)
        else:
            result = run_lineal(engine, args, data_directory, directory, store)
        output = f"{get_warehouse(directory, store)}/attributed_clicks"
        if not store:
            output_bytes = common.check_and_delete_output(data_directory, Path(output))
        elif differences := attribution.check_output(data_directory, store.open_table(output)):
            sys.exit(f"{output} differs from the reference: {differences}")
        else:
            output_bytes = store.delete_data_files()
    input_bytes = sum(path.stat().st_size for path in data_directory.rglob("*.parquet"))
    return result | {"cpu_s_per_gb": result["cpu_s"] / input_bytes * 1e9, "output_gb": output_bytes / 1e9}


@contextlib.contextmanager
def start_store(args: argparse.Namespace, data_directory: Path):
    with tempfile.TemporaryDirectory(dir=args.directory) as directory, ObjectStore(Path(directory), args.cores, args.store_port) as store:
        os.environ |= store.environment
        store.upload_input(data_directory)
        yield store


def format_result(result: dict) -> str:
    return " ".join(f"{name}={value:.2f}" for name, value in result.items())


def format_distribution(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def print_summary(results: dict[str, list[dict]]) -> None:
    """Print each engine's median and range, and then its times over the last engine's in the same round."""
    for engine, runs in results.items():
        print(f"median {engine}:", " ".join(f"{name}={format_distribution([run[name] for run in runs])}" for name in runs[0]))
    *other_engines, last_engine = results
    for engine in other_engines:
        for label, name in (("ratio", "wall_s"), ("CPU ratio", "cpu_s")):
            ratios = [run[name] / last_run[name] for run, last_run in zip(results[engine], results[last_engine])]
            print(f"{label} {engine} / {last_engine}: {format_distribution(ratios)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False, parents=[common.create_common_parser()])
    parser.set_defaults(clicks=None)
    parser.add_argument("--data", choices=["realistic", "simple"], default="realistic",
                        help=f"realistic_logs.py (the default; --clicks defaults to {common.REALISTIC_CLICK_COUNT}) "
                             f"or attribution.py ({common.SIMPLE_CLICK_COUNT})")
    parser.add_argument("--variant", type=int, help="selects the URL patterns and identifier formats; default: --seed")
    parser.add_argument("--id-type", choices=realistic_logs.ID_TYPES, help="default: string")
    parser.add_argument("--rewrite", choices=input_rewrites.REWRITES,
                        help="spark: Spark writes the input again; skewed: one visitor gets half of the clicks and orders")
    parser.add_argument("--rand-seed", type=int, help="Lineal runs RAND(RAND_SEED) in place of RAND(); peers are unaffected")
    parser.add_argument("--memory-per-core", type=int, default=2048, help="MiB")
    parser.add_argument("--engines", type=lambda text: text.split(","),
                        help=f"comma-separated: lineal, {', '.join(PEERS)} or the path of another bin/lineal; "
                             "the suffix @cluster times a Lineal as --running-cluster does, @local runs it in one new process, "
                             "and each further suffix +KEY=VALUE gives it a setting; "
                             f"ratios are relative to the last; default: {','.join(DEFAULT_ENGINES)}, or lineal with --production")
    parser.add_argument("--production", action="store_true",
                        help="keep input, checkpoints and output on MinIO over HTTPS, and set "
                             + ", ".join(f"{key}={value}" for key, value in PRODUCTION_SETTINGS.items()))
    parser.add_argument("--store-port", type=int, default=0, help="MinIO's port; default: any free one")
    parser.add_argument("--running-cluster", action="store_true",
                        help=f"time Lineal on a cluster that has run the job {WARM_UP_JOB_COUNT} times, instead of in fresh processes")
    parser.add_argument("--print-stages", action="store_true",
                        help="print ID:START-END/CPU in seconds for each stage of at least 0.5 CPU s")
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
    args.engines = args.engines or (["lineal"] if args.production else DEFAULT_ENGINES)
    for engine in args.engines:
        if args.production and engine in PEERS:
            parser.error(f"--engines contains {engine!r}, but --production runs only builds of Lineal")
        if engine.partition("+")[0].partition("@")[2] not in ("", "cluster", "local"):
            parser.error(f"--engines contains {engine!r}, whose suffix is neither @cluster nor @local")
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
    if args.rewrite:
        data_directory = input_rewrites.prepare_rewrite(data_directory, args.rewrite)
    for engine in args.engines:
        if engine not in PEERS:
            # The first command builds the project and its start-up cache.
            subprocess.run([get_launcher(engine), "--version"], check=True, stdout=subprocess.DEVNULL)
    print(f"input: {data_directory}")
    if args.prepare_only:
        return
    results = {engine: [] for engine in args.engines}
    with start_store(args, data_directory) if args.production else contextlib.nullcontext() as store:
        for round_index in range(args.runs):
            for engine, runs in results.items():
                runs.append(measure_run(engine, args, data_directory, store))
                print(f"round {round_index + 1} {engine}: {format_result(runs[-1])} verified")
    print_summary(results)


if __name__ == "__main__":
    main()
