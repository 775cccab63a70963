"""Time a suite of queries on a Lineal cluster, Spark and DuckDB, and compare each result with DuckDB's.

Each run starts new processes and runs every query once, in name order, into a table.
With --running-cluster, an untimed pass over the queries precedes the timed one on Lineal and DuckDB.
"""
import argparse
import functools
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import attribution
import common
import main_job

CLICK_LOG_SCHEMA = ("click_id BIGINT, visitor_id BIGINT, campaign_id INT, channel STRING, country STRING, landing_url STRING, "
                    "user_agent STRING, cost_micros BIGINT, click_ts TIMESTAMP, is_valid BOOLEAN")
# Engines round quotients of decimals to different scales, so numbers may differ by this much.
ROUNDING_TOLERANCE = 1e-6


def prepare_tpch(directory: Path, scale_factor: float) -> tuple[Path, Path]:
    data_directory, query_directory = directory / f"tpch-{scale_factor}", directory / f"tpch-{scale_factor}-queries"
    if not query_directory.exists():
        subprocess.run([common.HOME / "bin" / "run-class", "testing", "io.lineal.testing.tpch.TpchFiles",
                        str(scale_factor), data_directory, query_directory], check=True)
    return data_directory, query_directory


def prepare_pipelines(directory: Path, click_count: int, seed: int) -> tuple[Path, Path]:
    """Add gzip CSV copies of a fifth of the clicks to the main job's input."""
    data_directory = common.prepare_data(directory, click_count, seed)
    if not (data_directory / "click_logs.schema").exists():
        (data_directory / "click_logs").mkdir(exist_ok=True)
        for path in (data_directory / "clicks").iterdir():
            attribution.connect().execute(f"COPY (FROM '{path}' WHERE click_id % 5 = 0) TO '{data_directory}/click_logs/{path.stem}.csv.gz'")
        (data_directory / "click_logs.schema").write_text(CLICK_LOG_SCHEMA)
    return data_directory, common.HOME / "benchmarks" / "pipelines"


def prepare_star(args: argparse.Namespace) -> tuple[Path, Path]:
    """Add date dimensions, a fact table clustered by date and one partitioned by month to TPC-H and the clicks."""
    data_directory = args.directory / f"star-{args.scale_factor}-clicks-{args.clicks}-seed-{args.seed}"
    if not (data_directory / "monthly_sales").exists():
        tpch_directory, _ = prepare_tpch(args.directory, args.scale_factor)
        click_directory = common.prepare_data(args.directory, args.clicks, args.seed)
        sources = {table.name: table for table in list_tables(tpch_directory)}
        data_directory.mkdir()
        for name, source in (sources | {"clicks": click_directory / "clicks", "click_orders": click_directory / "orders"}).items():
            (data_directory / name).symlink_to(source.resolve())
        db = attribution.connect()
        db.execute(f"""
          SET preserve_insertion_order = true;
          CREATE MACRO get_datekey(d) AS (year(d) * 10000 + month(d) * 100 + day(d))::INT;
          CREATE VIEW lineitem AS FROM '{tpch_directory}/lineitem/*.parquet'""")
        for name, first_year, last_year in [("dates", 1992, 1998), ("click_dates", 2020, 2030)]:
            (data_directory / name).mkdir()
            db.execute(f"""
              COPY (SELECT d::DATE AS d_date, get_datekey(d) AS d_datekey, year(d)::INT AS d_year, quarter(d)::INT AS d_quarter,
                           month(d)::INT AS d_month, day(d)::INT AS d_day
                    FROM generate_series(DATE '{first_year}-01-01', DATE '{last_year}-12-31', INTERVAL 1 DAY) t(d))
              TO '{data_directory}/{name}/part-0.parquet'""")
        (data_directory / "sales").mkdir()
        db.execute(f"""
          COPY (SELECT *, get_datekey(l_shipdate) AS l_datekey FROM lineitem ORDER BY l_shipdate)
          TO '{data_directory}/sales/part-0.parquet' (COMPRESSION zstd);
          COPY (SELECT *, date_trunc('month', l_shipdate)::DATE AS dt FROM lineitem)
          TO '{data_directory}/monthly_sales' (FORMAT parquet, COMPRESSION zstd, PARTITION_BY dt)""")
    return data_directory, common.HOME / "benchmarks" / "star"


def prepare_realistic(args: argparse.Namespace) -> tuple[Path, Path]:
    data_directory = common.prepare_realistic_data(args.directory, args.clicks, args.seed, variant=args.seed, id_type="string")
    return data_directory, common.HOME / "benchmarks" / "realistic"


def list_tables(data_directory: Path) -> list[Path]:
    return [path for path in data_directory.iterdir() if path.is_dir()]


def connect_to_tables(data_directory: Path):
    """Return a DuckDB connection with one view per table."""
    db = attribution.connect()
    db.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
    for table in list_tables(data_directory):
        suffix = "csv.gz" if table.with_suffix(".schema").exists() else "parquet"
        db.execute(f"CREATE VIEW {table.name} AS FROM '{table}/**/*.{suffix}'")
    return db


def compute_references(data_directory: Path, query_files: list[Path]):
    """Return a DuckDB connection with one table per query."""
    db = connect_to_tables(data_directory)
    for query_file in query_files:
        db.execute(f"CREATE TABLE {query_file.stem} AS {query_file.read_text()}")
    return db


def check_result(db, name: str, output_directory: Path) -> None:
    """Exit unless the output has the rows of the reference table."""
    files = attribution.list_data_files(output_directory)
    expected = db.table(name)
    actual = db.read_parquet(files) if files else expected.limit(0)
    conditions = [f"coalesce(abs(e.c{index} - a.c{index}) <= {ROUNDING_TOLERANCE}, e.c{index} IS NOT DISTINCT FROM a.c{index})"
                  if column_type == "DOUBLE" else f"e.c{index} IS NOT DISTINCT FROM a.c{index}"
                  for index, column_type in enumerate(expected.types)]
    columns = ", ".join(f"#{index + 1}::{column_type} AS c{index}" for index, column_type in enumerate(expected.types))
    difference_count, = db.execute(f"""
      SELECT count(*) FROM (SELECT {columns}, 1 AS present FROM expected ORDER BY ALL) e
      POSITIONAL JOIN (SELECT {columns}, 1 AS present FROM actual ORDER BY ALL) a
      WHERE e.present IS DISTINCT FROM a.present OR NOT ({" AND ".join(conditions)})""").fetchone()
    if difference_count:
        sys.exit(f"{output_directory} differs from DuckDB's result in {difference_count} rows")


def run_lineal(lineal: Path, args: argparse.Namespace, data_directory: Path, query_files: list[Path], directory: Path) -> dict[str, float]:
    options = [f"--warehouse={directory}", *args.run_options]
    for table in list_tables(data_directory):
        schema_file = table.with_suffix(".schema")
        options.append(f"--table={table.name}={table}" + (f"?schema={schema_file.read_text()}" if schema_file.exists() else ""))
    worker_cores = min(4, args.cores)
    with common.LocalCluster(directory / "cluster", args.cores // worker_cores, worker_cores, args.cores,
                             warm_up=args.running_cluster, lineal=lineal) as cluster:
        seconds = {}
        with common.KillSchedule(cluster, args.kill_interval, kill_count=1) as schedule:
            for query_file in query_files * (1 + args.running_cluster):
                job_file = directory / query_file.name
                job_file.write_text(f"INSERT OVERWRITE {query_file.stem}\n{query_file.read_text()}")
                seconds[query_file.stem] = common.run_job(job_file, [f"--coordinator={cluster.url}", *options], args.cores, lineal)["wall_seconds"]
        if args.kill_interval is not None:
            print(f"killed {schedule.killed_count} workers")
        return seconds


def run_spark(args: argparse.Namespace, data_directory: Path, query_files: list[Path], directory: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as query_directory:
        for query_file in query_files:
            (Path(query_directory) / query_file.name).symlink_to(query_file)
        command = common.pin_command([common.HOME / "benchmarks" / "run-peer.sh", "spark", data_directory, directory, args.cores], args.cores)
        output = subprocess.check_output(command, text=True, env=os.environ | {"QUERY_DIR": query_directory})
    return {name: float(seconds) for name, seconds in re.findall(r"query=(\w+) wall_s=([0-9.]+)", output)}


def run_duckdb(args: argparse.Namespace, data_directory: Path, query_files: list[Path], directory: Path) -> dict[str, float]:
    db = connect_to_tables(data_directory)
    db.execute(f"SET threads = {args.cores}")
    seconds = {}
    for query_file in query_files * (1 + args.running_cluster):
        (directory / query_file.stem).mkdir(exist_ok=True)
        start_time = time.monotonic()
        db.execute(f"COPY ({query_file.read_text()}) TO '{directory / query_file.stem}/part-0.parquet'")
        seconds[query_file.stem] = time.monotonic() - start_time
    return seconds


def print_summary(runs: dict[str, list[dict[str, float]]], names: list[str]) -> None:
    medians = {engine: [statistics.median(run[name] for run in engine_runs) for name in names] for engine, engine_runs in runs.items()}
    for index, name in enumerate(names):
        times = "  ".join(f"{engine} " + "/".join(f"{run[name]:.2f}" for run in runs[engine]) for engine in runs)
        first_seconds, *other_seconds = (values[index] for values in medians.values())
        print(name, times, *(f"ratio {seconds / first_seconds:.2f}" for seconds in other_seconds))
    print("geometric mean of median seconds:", {engine: round(statistics.geometric_mean(values), 3) for engine, values in medians.items()})
    print("geometric mean by run:", {engine: [round(statistics.geometric_mean(run.values()), 3) for run in runs[engine]] for engine in runs})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False, parents=[common.create_common_parser()])
    parser.add_argument("suite", choices=["tpch", "pipelines", "star", "realistic"])
    parser.add_argument("--scale-factor", type=float, default=10)
    parser.add_argument("--engines", default="lineal,spark", help="any of lineal, spark, duckdb and the path of another bin/lineal")
    parser.add_argument("--running-cluster", action="store_true")
    parser.add_argument("--queries", default="", help="a regular expression that selects queries by name")
    parser.add_argument("--kill-interval", type=float, help="seconds between kills of a Lineal worker")
    args, run_options = parser.parse_known_args()
    args.run_options = run_options
    data_directory, query_directory = (prepare_tpch(args.directory, args.scale_factor) if args.suite == "tpch"
                                       else prepare_star(args) if args.suite == "star"
                                       else prepare_realistic(args) if args.suite == "realistic"
                                       else prepare_pipelines(args.directory, args.clicks, args.seed))
    query_files = [path for path in sorted(query_directory.glob("*.sql")) if re.search(args.queries, path.stem)]
    db = compute_references(data_directory, query_files)
    runs = {engine: [] for engine in args.engines.split(",")}
    for _ in range(args.runs):
        for engine, engine_runs in runs.items():
            with tempfile.TemporaryDirectory(dir=args.directory) as directory:
                run = {"spark": run_spark, "duckdb": run_duckdb}.get(engine) or functools.partial(run_lineal, main_job.get_launcher(engine))
                engine_runs.append(run(args, data_directory, query_files, Path(directory)))
                for query_file in query_files:
                    check_result(db, query_file.stem, Path(directory) / query_file.stem)
    print_summary(runs, [path.stem for path in query_files])


if __name__ == "__main__":
    main()
