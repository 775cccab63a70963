"""Print a job report (lineal run --report) on one line: the totals, then start-end/CPU seconds of each stage above 1% of the CPU time."""
import json
import sys
from pathlib import Path

report = json.loads(Path(sys.argv[1]).read_text())
stages = report["stages"]
print(f"start={report['submit_time_millis'] // 1000} wall_s={report['wall_seconds']:.1f} cpu_s={report['cpu_seconds']:.0f}",
      f"task_cpu_s={sum(stage['cpu_seconds'] for stage in stages):.0f}",
      f"shuffle_read_mb={sum(stage['shuffle_read_bytes'] for stage in stages) // 10**6} rollbacks={report['rollback_count']}",
      *(f"{stage['id']}:{stage['start_seconds']:.1f}-{stage['end_seconds']:.1f}/{stage['cpu_seconds']:.0f}"
        for stage in stages if stage["cpu_seconds"] > report["cpu_seconds"] / 100))
