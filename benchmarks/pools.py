"""Measure how the main job and small queries slow each other on one cluster, and the error of its remaining time."""
import argparse
import random
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import attribution
import common
from latency import ApiClient

SMALL_CLICK_COUNT = 100_000
SMALL_QUERY = """SELECT c.channel, count(*), count(DISTINCT c.visitor_id) FROM clicks c JOIN orders o ON c.visitor_id = o.visitor_id
WHERE c.channel IS NOT NULL GROUP BY c.channel ORDER BY c.channel"""
CLIENT_COUNT = 50
ONE_CLIENT_INTERVAL_SECONDS = 0.1
POLL_MILLIS = 250
CASES = ["alone", "one-client", "default", "min-share"]


class Benchmark:
    def __init__(self, url: str, small_data: Path, large_data: Path, warehouse: Path):
        self.client, self.small_data, self.large_data, self.warehouse = ApiClient(url), small_data, large_data, warehouse
        views = ", ".join(f"{table} AS (FROM '{small_data}/{table}/*.parquet')" for table in ("clicks", "orders"))
        self.expected_rows = [list(row) for row in attribution.connect().sql(f"WITH {views} {SMALL_QUERY}").fetchall()]

    def run_queries(self, stopped: threading.Event, interval_seconds: float) -> list[float]:
        """Return the seconds of each query, from its submit to its last row."""
        latencies = []
        while not stopped.wait(random.uniform(0, 2 * interval_seconds)):
            start_time = time.monotonic()
            status = self.client.run_job(SMALL_QUERY, self.small_data, self.warehouse)
            rows = self.client.send_request(f"/{status['job_id']}/result")
            latencies.append(time.monotonic() - start_time)
            if rows != self.expected_rows:
                sys.exit(f"The small query returned {rows}, expected {self.expected_rows}")
        return latencies

    def run_beside_clients(self, client_count: int, function) -> tuple:
        """Return the result of function, and the latencies of the clients' queries meanwhile."""
        stopped = threading.Event()
        with ThreadPoolExecutor(max(1, client_count)) as executor:
            interval_seconds = ONE_CLIENT_INTERVAL_SECONDS if client_count == 1 else 0
            clients = [executor.submit(self.run_queries, stopped, interval_seconds) for _ in range(client_count)]
            try:
                time.sleep(2 if client_count > 1 else 0)
                result = function()
            finally:
                stopped.set()
            return result, [seconds for client in clients for seconds in client.result()]

    def run_main_job(self, settings: dict) -> tuple[dict, list[dict]]:
        """Return the job's report, and its statuses while it ran."""
        tables = {table: str(self.large_data / table) for table in common.INPUT_TABLES}
        statuses = [self.client.send_request("", {"sql": common.MAIN_JOB.read_text(), "tables": tables, "settings": settings,
                                                  "warehouse": str(self.warehouse)})]
        while statuses[-1]["state"] in ("RUNNING", "COMMITTING"):
            statuses.append(self.client.send_request(f"/{statuses[-1]['job_id']}?wait_millis={POLL_MILLIS}"))
        if (report := statuses.pop())["state"] != "SUCCEEDED":
            sys.exit(f"Job {report['job_id']} is {report['state']}: {report['error_message']}")
        return report, statuses

    def run_case(self, case: str) -> tuple[float, list[float]]:
        client_count = {"alone": 0, "one-client": 1}.get(case, CLIENT_COUNT)
        settings = {"pool": "nightly"} if case == "min-share" else {}
        (report, statuses), latencies = self.run_beside_clients(client_count, lambda: self.run_main_job(settings))
        common.check_and_delete_output(self.large_data, self.warehouse / "attributed_clicks")
        error = compute_remaining_time_error(report["wall_seconds"], statuses)
        print(f"{case}: main job {report['wall_seconds']:.1f} s, {report['cpu_seconds']:.0f} CPU s, largest error of its remaining time "
              f"{error:.0%}; {format_latencies(latencies)}")
        return report["wall_seconds"], latencies


def compute_remaining_time_error(job_seconds: float, statuses: list[dict]) -> float:
    """Return the largest error from a third of the job on, relative to its time. A missing estimate counts as 100%."""
    estimates = [(status["wall_seconds"], status.get("progress", {}).get("remaining_seconds")) for status in statuses]
    return max((1 if remaining is None else abs(elapsed + remaining - job_seconds) / job_seconds
                for elapsed, remaining in estimates if elapsed >= job_seconds / 3), default=0)


def compute_p99(latencies: list[float]) -> float:
    return statistics.quantiles(latencies, n=100, method="inclusive")[98]


def format_latencies(latencies: list[float]) -> str:
    if len(latencies) < 2:
        return f"{len(latencies)} queries"
    return f"{len(latencies)} queries, p50 {statistics.median(latencies):.2f} s, p99 {compute_p99(latencies):.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, parents=[common.create_common_parser()])
    parser.set_defaults(clicks=common.REALISTIC_CLICK_COUNT, cores=8)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-memory", default="3g")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--lineal", type=Path, default=common.LINEAL, help="the launcher; one without pools cannot run min-share")
    arguments = parser.parse_args()
    small_data = common.prepare_data(arguments.directory, SMALL_CLICK_COUNT, arguments.seed)
    large_data = common.prepare_realistic_data(arguments.directory, arguments.clicks, arguments.seed, 0, "string")
    options = [f"--worker-memory={arguments.worker_memory}", *(["--define-pool=nightly=min-share:80%"] * ("min-share" in arguments.cases))]
    with (tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
          common.LocalCluster(Path(directory), arguments.workers, max(1, arguments.cores // arguments.workers), arguments.cores,
                              options, lineal=arguments.lineal) as cluster):
        benchmark = Benchmark(cluster.url, small_data, large_data, Path(directory) / "warehouse")
        print("Warm-up")
        benchmark.run_case("alone")
        print(f"{CLIENT_COUNT} clients alone:", format_latencies(benchmark.run_beside_clients(CLIENT_COUNT, lambda: time.sleep(30))[1]))
        benchmark.run_case("alone")
        seconds = {case: [] for case in arguments.cases}
        idle_latencies, busy_latencies = [], []
        for index in range(arguments.runs):
            print(f"Run {index + 1}")
            for case in arguments.cases:
                if case == "one-client":
                    idle_latencies += benchmark.run_beside_clients(1, lambda: time.sleep(10))[1]
                job_seconds, latencies = benchmark.run_case(case)
                seconds[case].append(job_seconds)
                busy_latencies += latencies if case == "one-client" else []
    for case in arguments.cases[1:]:
        ratios = [round(busy / alone, 2) for busy, alone in zip(seconds[case], seconds[arguments.cases[0]])]
        print(f"Main job, {case} over {arguments.cases[0]}: median {statistics.median(ratios):.2f} of {ratios}")
    if busy_latencies:
        print(f"One client, idle: {format_latencies(idle_latencies)}; beside the main job: {format_latencies(busy_latencies)}; "
              f"ratio of p99 {compute_p99(busy_latencies) / compute_p99(idle_latencies):.1f}")


if __name__ == "__main__":
    main()
