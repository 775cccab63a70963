"""Time the main job while 5% of the workers are killed in each round, and check every output (P5).

The schedule is 10 minutes compressed so that the failure-free job spans --rounds rounds. A killed
worker loses its disk and is replaced after a tenth of a round. Slowdowns are relative to the fastest
failure-free configuration. A configuration is a comma-separated list of settings.
The exit code is 1 if a run exceeds P5's 2.5x or has no kill.
"""
import argparse
import math
import statistics
import sys
import tempfile
from pathlib import Path

import common
from cpu_profile import CpuProfile

WARM_UP_RUN_COUNT = 2
MAX_SLOWDOWN = 2.5
NO_REPLACEMENT_MILLIS = 86_400_000


def run_main_job(cluster: common.LocalCluster, args: argparse.Namespace, configuration: str,
                 interval_seconds: float | None = None, kill_count: int = 0, verify: bool = True) -> dict:
    """Return the report of one run, with its kills and the workers' CPU time by kind of thread."""
    with tempfile.TemporaryDirectory(dir=args.directory, ignore_cleanup_errors=True) as warehouse:
        options = [*common.get_table_options(args.data_directory), f"--warehouse={warehouse}",
                   f"--coordinator={cluster.url}", *(f"--set={setting}" for setting in configuration.split(","))]
        profile = CpuProfile(cluster.list_worker_pids())
        with common.KillSchedule(cluster, interval_seconds, kill_count, profile.sample_process) as schedule:
            report = common.run_job(common.MAIN_JOB, options, args.cores)
        for pid in cluster.list_worker_pids():
            profile.sample_process(pid)
        if verify:
            common.check_and_delete_output(args.data_directory, Path(warehouse) / "attributed_clicks")
    return report | {"killed_count": schedule.killed_count, "thread_seconds": profile.get_seconds_by_kind()}


def print_run(label: str, report: dict) -> None:
    def sum_stages(field: str) -> int:
        return sum(stage[field] for stage in report["stages"])

    cpu_seconds = ", ".join(f"{kind} {seconds:.0f}" for kind, seconds in report["thread_seconds"].items())
    print(f"{label}: {report['wall_seconds']:.1f} s; {report['killed_count']} kills, {report['rollback_count']} rollbacks, "
          f"{sum_stages('recomputed_task_count')} tasks recomputed; CPU s: {cpu_seconds}")


def start_cluster(directory: str, args: argparse.Namespace, restart_delay_millis: int) -> common.LocalCluster:
    options = (f"--restart-delay={restart_delay_millis}ms", f"--worker-memory={args.worker_memory}")
    return common.LocalCluster(Path(directory), args.workers, args.worker_cores, args.cores, options)


def warm_up_cluster(cluster: common.LocalCluster, args: argparse.Namespace, run_count: int) -> None:
    for _ in range(run_count):
        run_main_job(cluster, args, "checkpoint=always", verify=False)


def measure_failure_free_seconds(args: argparse.Namespace) -> float:
    seconds = {configuration: [] for configuration in dict.fromkeys(["checkpoint=never", *args.configurations])}
    with tempfile.TemporaryDirectory(dir=args.directory) as directory, start_cluster(directory, args, 0) as cluster:
        warm_up_cluster(cluster, args, WARM_UP_RUN_COUNT)
        for _ in range(args.failure_free_runs):
            for configuration, runs in seconds.items():
                report = run_main_job(cluster, args, configuration)
                print_run(f"failure-free {configuration}", report)
                runs.append(report["wall_seconds"])
    return min(map(statistics.median, seconds.values()))


def measure_with_kills(args: argparse.Namespace, base_seconds: float) -> None:
    round_seconds = base_seconds / args.rounds
    round_kill_count = math.ceil(args.workers / 20)
    schedules = {"at-once": (round_seconds, round_kill_count), "spread": (round_seconds * 20 / args.workers, 1)}
    delay_millis = NO_REPLACEMENT_MILLIS if args.no_replacement else round(100 * round_seconds)
    reports = {(pattern, configuration): [] for pattern in args.patterns for configuration in args.configurations}
    # Without replacement each run needs a complete cluster of its own.
    for run_count in [1] * args.runs if args.no_replacement else [args.runs]:
        with (tempfile.TemporaryDirectory(dir=args.directory) as directory,
              start_cluster(directory, args, delay_millis) as cluster):
            warm_up_count = WARM_UP_RUN_COUNT
            for _ in range(run_count):
                for (pattern, configuration), runs in reports.items():
                    warm_up_cluster(cluster, args, warm_up_count)
                    warm_up_count = args.warm_ups_between_runs
                    runs.append(run_main_job(cluster, args, configuration, *schedules[pattern]))
                    print_run(f"{pattern} {configuration}", runs[-1])
    print(f"{args.workers} workers, rounds of {round_seconds:.2f} s, base {base_seconds:.2f} s")
    for (pattern, configuration), runs in reports.items():
        seconds = [run["wall_seconds"] for run in runs]
        print(f"{pattern} {configuration}: median {statistics.median(seconds) / base_seconds:.2f}x, "
              f"worst {max(seconds) / base_seconds:.2f}x, rollbacks {sum(run['rollback_count'] for run in runs)}, "
              f"verified: {format_seconds(seconds)}")
    check_promise([run for runs in reports.values() for run in runs], base_seconds)


def check_promise(runs: list[dict], base_seconds: float) -> None:
    """Exit with code 1 unless every run had a kill and stayed within MAX_SLOWDOWN."""
    if any(run["killed_count"] == 0 for run in runs):
        sys.exit("A run ended before its first kill; raise --rounds or --clicks")
    if (slowdown := max(run["wall_seconds"] for run in runs) / base_seconds) > MAX_SLOWDOWN:
        sys.exit(f"The slowest run took {slowdown:.2f}x the failure-free time; P5 allows {MAX_SLOWDOWN}x")


def format_seconds(runs: list[float]) -> str:
    return " ".join(f"{seconds:.1f}" for seconds in runs) + " s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, parents=[common.create_common_parser()])
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--worker-cores", type=int, default=1)
    parser.add_argument("--worker-memory", default="2g")
    parser.add_argument("--rounds", type=float, default=6)
    parser.add_argument("--failure-free-runs", type=int, default=3)
    parser.add_argument("--patterns", nargs="+", choices=["at-once", "spread"], default=["spread"],
                        help="they differ only from 21 workers up")
    parser.add_argument("--configurations", nargs="+", default=["checkpoint=auto"])
    parser.add_argument("--warm-ups-between-runs", type=int, default=0,
                        help="untimed jobs that let one run's replacement workers compile before the next run")
    parser.add_argument("--no-replacement", action="store_true")
    args = parser.parse_args()
    if args.no_replacement and len(args.patterns) * len(args.configurations) > 1:
        parser.error("--no-replacement takes one pattern and one configuration")
    args.data_directory = common.prepare_data(args.directory, args.clicks, args.seed)
    measure_with_kills(args, measure_failure_free_seconds(args))


if __name__ == "__main__":
    main()
