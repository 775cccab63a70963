"""Wait until the first INSERT job that is submitted after a given time has completed a share of a stage's tasks."""
import argparse
import json
import os
import time
import urllib.request


def fetch_json(hosts: list[str], path: str):
    """Return the first coordinator's answer. A standby redirects to the leader."""
    for _ in range(600):
        for host in hosts:
            request = urllib.request.Request(f"http://{host}:7400/api/v1/{path}",
                                             headers={"Authorization": f"Bearer {os.environ['LINEAL_TOKEN']}"})
            try:
                with urllib.request.urlopen(request, timeout=5) as response:
                    return json.load(response)
            except OSError:
                time.sleep(0.2)
    raise TimeoutError(f"No coordinator of {hosts} answered GET {path}")


def wait_for_job(hosts: list[str], earliest_time: int) -> str:
    for _ in range(1200):
        for job in fetch_json(hosts, "jobs?limit=1"):
            if job["description"].startswith("INSERT") and job["submit_time_millis"] >= earliest_time * 1000:
                return job["job_id"]
        time.sleep(0.5)
    raise TimeoutError(f"No INSERT job was submitted after Unix time {earliest_time}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("coordinator_hosts", type=lambda text: text.split(","))
    parser.add_argument("earliest_time", type=int, help="a Unix time")
    parser.add_argument("stage_id", type=int)
    parser.add_argument("task_percent", type=int, help="0 waits for the first completed task")
    args = parser.parse_args()
    job_id = wait_for_job(args.coordinator_hosts, args.earliest_time)
    while (status := fetch_json(args.coordinator_hosts, f"jobs/{job_id}"))["state"] == "RUNNING":
        for stage in status["stages"]:
            if stage["id"] == args.stage_id and stage["completed_task_count"] * 100 > stage["task_count"] * args.task_percent:
                print(f"Stage {args.stage_id} of {job_id} has {stage['completed_task_count']} of {stage['task_count']} tasks",
                      f"after {time.time() - status['submit_time_millis'] / 1000:.1f} s")
                return
        time.sleep(0.15)
    raise SystemExit(f"Job {job_id} is {status['state']} before stage {args.stage_id} was seen")


if __name__ == "__main__":
    main()
