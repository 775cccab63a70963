"""Print how busy the machines were in each second of a job, from the cpu.log files of cluster.sh.

Each group has the percentiles 10, 50, 90 and 100 of its machines' busy time, then the mean user, system and steal time, in percent.
"""
import argparse
import json
import statistics
from pathlib import Path


def read_shares(path: Path) -> dict[int, tuple[float, ...]]:
    """Return the busy, user, system and steal shares by Unix second."""
    samples = [[int(word) for word in line.split() if word != "cpu"] for line in path.read_text().splitlines()]
    shares = {}
    for before, after in zip(samples, samples[1:]):
        user, nice, system, idle, io_wait, irq, soft_irq, steal = (end - start for start, end in zip(before[1:9], after[1:9]))
        total = max(1, user + nice + system + idle + io_wait + irq + soft_irq + steal)
        for second in range(before[0], after[0]):
            shares[second] = tuple(100 * ticks / total for ticks in (total - idle - io_wait, user + nice, system + irq + soft_irq, steal))
    return shares


def format_group(samples: list[tuple[float, ...]]) -> str:
    if not samples:
        return " " * 29
    busy = sorted(sample[0] for sample in samples)
    percentiles = (busy[(len(busy) - 1) * percent // 100] for percent in (10, 50, 90, 100))
    means = (statistics.mean(sample[index] for sample in samples) for index in (1, 2, 3))
    return " ".join(f"{value:3.0f}" for value in percentiles) + " /" + "".join(f"{value:4.0f}" for value in means)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="from lineal run --report")
    parser.add_argument("--group", action="append", nargs="+", type=Path, required=True, help="the cpu.log files of one role")
    args = parser.parse_args()
    report = json.loads(args.report.read_text())
    groups = [[read_shares(path) for path in paths] for paths in args.group]
    for offset in range(int(report["wall_seconds"]) + 1):
        second = round(report["submit_time_millis"] / 1000) + offset
        stage_ids = [str(stage["id"]) for stage in report["stages"]
                     if stage["start_seconds"] is not None and stage["start_seconds"] < offset + 1 and stage["end_seconds"] > offset]
        columns = (format_group([shares[second] for shares in group if second in shares]) for group in groups)
        print(f"{offset:3d}", *columns, ",".join(stage_ids), sep=" | ")


if __name__ == "__main__":
    main()
