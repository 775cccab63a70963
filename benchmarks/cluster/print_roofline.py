"""Print the roofline of a run of the main job: the sum of the bottlenecks of its scans, its shuffles and its write.

The transfer times are the slowest worker's, from store_transfers.py and all_to_all.py on the same machines.
"""
import argparse
import json
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("report", type=Path, help="from lineal run --report")
parser.add_argument("--core-count", type=int, required=True, help="of all workers")
parser.add_argument("--get-seconds", type=float, required=True, help="for reading the input once")
parser.add_argument("--put-seconds", type=float, required=True, help="for as many bytes as the output has")
parser.add_argument("--all-to-all-seconds", type=float, required=True, help="for as many bytes as the shuffles move")
args = parser.parse_args()
report = json.loads(args.report.read_text())
cpu_seconds = {"scan": 0.0, "shuffle": 0.0, "write": 0.0}
for stage in report["stages"]:
    phase = "write" if "write" in stage["description"] else "scan" if stage["description"].startswith("scan") else "shuffle"
    cpu_seconds[phase] += stage["cpu_seconds"] / args.core_count
# The stores work in parallel with the tasks, but a shuffle's transfers use the workers' own cores.
roofline_seconds = (max(args.get_seconds, cpu_seconds["scan"]) + args.all_to_all_seconds + cpu_seconds["shuffle"]
                    + max(args.put_seconds, cpu_seconds["write"]))
serial_seconds = args.get_seconds + args.all_to_all_seconds + args.put_seconds + sum(cpu_seconds.values())
print(f"wall_s={report['wall_seconds']:.1f} roofline_s={roofline_seconds:.1f} ratio={report['wall_seconds'] / roofline_seconds:.2f}",
      f"without_overlap_s={serial_seconds:.1f}", *(f"{phase}_cpu_s={seconds:.1f}" for phase, seconds in cpu_seconds.items()))
