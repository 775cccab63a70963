"""Print where a job's time went, from the log directories that cluster.sh has filled on the workers and stores.

A worker has finished a stage when its last successful batch of it has ended. Percentages are of the workers' cores until 90% had finished.
"Engine" is the user time of the worker's process, and "transfer" all other busy time: system calls, network and tunnel.
Idle time is divided among its causes in proportion to their durations, which count only while no batch of that worker could compute.
"""
import argparse
import json
import statistics
from collections import Counter
from pathlib import Path

SAMPLE_MILLIS = 500
# The columns of sample_machine.py.
USER, SYSTEM, IDLE, IO_WAIT, STEAL, PROCESS_USER, PROCESS_SYSTEM, RECEIVED_KIB, SENT_KIB = range(1, 10)
WAIT_CAUSES = ("peer", "store read", "upload", "no batch")


def read_samples(directory: Path, start_millis: float, end_millis: float) -> list[list[int]]:
    samples = ([int(word) for word in line.split()] for line in (directory / "machine.log").read_text().splitlines())
    return [sample for sample in samples if len(sample) == 12 and start_millis <= sample[0] <= end_millis + SAMPLE_MILLIS]


def read_batches(directory: Path, job_id: str) -> list[dict]:
    lines = (line for path in directory.glob("*-batches.log") for line in path.read_text().splitlines() if f"job={job_id} " in line)
    return [{key: int(value) if value.isdigit() else value for key, value in (word.split("=", 1) for word in line.split()[1:])} for line in lines]


def sum_samples(machines: list[list[list[int]]], start_millis: float, end_millis: float) -> list[float]:
    totals = [0.0] * 12
    for samples in machines:
        for sample in samples:
            share = (min(sample[0], end_millis) - max(sample[0] - SAMPLE_MILLIS, start_millis)) / SAMPLE_MILLIS
            if share > 0:
                totals = [total + share * value for total, value in zip(totals, sample)]
    return totals


def compute_busy_percent(totals: list[float]) -> float:
    return 100 * (totals[USER] + totals[SYSTEM] + totals[STEAL]) / max(1e-9, sum(totals[USER:STEAL + 1]))


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[(len(values) - 1) * percent // 100]


def measure_coverage(intervals: list[tuple[int, int]], start_millis: float, end_millis: float) -> float:
    covered, position = 0.0, start_millis
    for interval_start, interval_end in sorted(intervals):
        covered += max(0, min(interval_end, end_millis) - max(interval_start, position))
        position = max(position, min(interval_end, end_millis))
    return covered


def sum_waits(batches: list[dict], start_millis: float, end_millis: float) -> Counter:
    """Return one worker's milliseconds by cause. A batch's waits for input are assumed to be spread evenly over its tasks."""
    in_tasks = measure_coverage([(batch["start_ms"], batch["tasks_end_ms"]) for batch in batches], start_millis, end_millis)
    in_batches = measure_coverage([(batch["start_ms"], batch["end_ms"]) for batch in batches], start_millis, end_millis)
    waits = Counter({"upload": in_batches - in_tasks, "no batch": end_millis - start_millis - in_batches})
    for batch in batches:
        interval = batch["start_ms"], batch["tasks_end_ms"]
        share = measure_coverage([interval], start_millis, end_millis) / max(1, interval[1] - interval[0])
        waits.update({"peer": share * batch["shuffle_wait_ms"], "store read": share * batch["store_wait_ms"]})
    return waits


def describe_last_workers(workers: list[list[dict]]) -> str:
    """Compare the last tenth of the workers, which are sorted by their end, with the median one."""
    def compute_figures(batches: list[dict]) -> list[float]:
        row_count, cpu_millis, peer_millis, store_millis = (sum(batch[key] for batch in batches)
                                                            for key in ("rows", "cpu_ms", "shuffle_wait_ms", "store_wait_ms"))
        return [row_count, cpu_millis / max(1, row_count), peer_millis / 1000, store_millis / 1000,
                max(batch["end_ms"] - batch["tasks_end_ms"] for batch in batches) / 1000]

    typical, last = ([statistics.median(column) for column in zip(*map(compute_figures, group))] for group in (workers, workers[len(workers) * 9 // 10:]))
    return "; ".join([f"{last[index] / max(1e-12, typical[index]):.2f}" for index in (0, 1)]
                     + [f"{last[index]:.1f} / {typical[index]:.1f}" for index in (2, 3, 4)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="from lineal run --report")
    parser.add_argument("--workers", nargs="+", type=Path, required=True, help="the log directory of each worker")
    parser.add_argument("--stores", nargs="+", type=Path, required=True, help="the log directory of each store")
    args = parser.parse_args()
    report = json.loads(args.report.read_text())
    submit_millis = report["submit_time_millis"]
    end_millis = submit_millis + report["wall_seconds"] * 1000
    workers, stores = ([read_samples(path, submit_millis, end_millis) for path in paths] for paths in (args.workers, args.stores))
    batches_by_worker = [read_batches(path, report["job_id"]) for path in args.workers]
    print("| Stage | Start s | Half | 90% | Last | End | Engine % | Transfer % | Disk % | Steal % |", *(f"Idle %: {cause} |" for cause in WAIT_CAUSES),
          "Stores busy %: p10; median; p90 | Batch s: median; p99 | Last tenth over the median: rows; CPU per row. Its waits, s: peer; store read; output |")
    print("| --- " * 17 + "|")
    tail_seconds = 0.0
    for stage in report["stages"]:
        successes = ([batch for batch in batches if (batch["stage"], batch["attempt"], batch["outcome"]) == (stage["id"], stage["attempt_count"], "SUCCEEDED")]
                     for batches in batches_by_worker)
        participants = sorted(filter(None, successes), key=lambda batches: max(batch["end_ms"] for batch in batches))
        if len(participants) < len(workers) // 5:
            continue
        ends = [max(batch["end_ms"] for batch in batches) for batches in participants]
        start, most, stage_end = submit_millis + stage["start_seconds"] * 1000, get_percentile(ends, 90), submit_millis + stage["end_seconds"] * 1000
        tail_seconds += max(0, stage_end - most) / 1000
        ticks = sum_samples(workers, start, most)
        waits = sum((sum_waits(batches, start, most) for batches in batches_by_worker), Counter())
        shares = [ticks[PROCESS_USER], ticks[USER] + ticks[SYSTEM] - ticks[PROCESS_USER], ticks[IO_WAIT], ticks[STEAL],
                  *(ticks[IDLE] * waits[cause] / max(1, waits.total()) for cause in WAIT_CAUSES)]
        store_loads = [compute_busy_percent(sum_samples([samples], start, most)) for samples in stores]
        durations = [(batch["end_ms"] - batch["start_ms"]) / 1000 for batches in participants for batch in batches]
        print(f"| {stage['id']} {stage['description'][:24]}",
              *(f"{(millis - submit_millis) / 1000:.1f}" for millis in (start, get_percentile(ends, 50), most, ends[-1], stage_end)),
              *(f"{100 * share / sum(ticks[USER:STEAL + 1]):.0f}" for share in shares),
              "; ".join(f"{get_percentile(store_loads, percent):.0f}" for percent in (10, 50, 90)),
              "; ".join(f"{get_percentile(durations, percent):.1f}" for percent in (50, 99)), describe_last_workers(participants) + " |", sep=" | ")
    print(f"\nWall time {report['wall_seconds']:.1f} s, of which {tail_seconds:.1f} s from the 90% to a stage's end")
    for role, machines in (("worker", workers), ("store", stores)):
        totals = [total / len(machines) for total in sum_samples(machines, submit_millis, end_millis)]
        print(f"Mean {role}: process {totals[PROCESS_USER] / 100:.1f} s user and {totals[PROCESS_SYSTEM] / 100:.1f} s system,",
              f"machine {(totals[USER] + totals[SYSTEM]) / 100:.1f} s busy and {totals[STEAL] / 100:.1f} s steal,",
              f"{totals[RECEIVED_KIB] / 977:.0f} MB received, {totals[SENT_KIB] / 977:.0f} MB sent")


if __name__ == "__main__":
    main()
