"""Runs the doctests of the installed PySpark against a Spark Connect server, in any row order.

One docstring is one test, which passes if all of its examples do.
"""

import argparse
import collections
import concurrent.futures
import doctest
import gc
import importlib
import io
import json
import logging
import multiprocessing
import os
import re
import signal
import time
import warnings

from pyspark.sql.connect.session import SparkSession

MODULES = {
    "dataframe": "pyspark.sql.dataframe",
    "column": "pyspark.sql.column",
    "group": "pyspark.sql.group",
    "window": "pyspark.sql.window",
    "readwriter": "pyspark.sql.readwriter",
    "catalog": "pyspark.sql.catalog",
    "functions": "pyspark.sql.functions.builtin",
}
FLAGS = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE | doctest.IGNORE_EXCEPTION_DETAIL
TIMEOUT_SECONDS = 60
OTHER_HOST = re.compile(r"\w+://(?!localhost|/)|jdbc:")
ROW_SEPARATOR = re.compile(r"(?<=\)),\s+(?=Row\()")


def split_rows(text):
    """Returns the rows of a printed list of Row objects, or else the lines of text."""
    text = text.strip()
    if text.startswith("[Row(") and text.endswith(")]"):
        return ROW_SEPARATOR.split(text[1:-1])
    return text.splitlines()


class UnorderedChecker(doctest.OutputChecker):
    def check_output(self, want, got, optionflags):
        matches = super().check_output
        if matches(want, got, optionflags):
            return True
        if not want.lstrip().startswith(("+-", "[Row(")):
            return False
        remaining = split_rows(got)
        # A row with an ellipsis could take the match of an exact one.
        for expected in sorted(split_rows(want), key=lambda row: "..." in row):
            index = next((i for i, row in enumerate(remaining) if matches(expected, row, optionflags)), None)
            if index is None:
                return False
            del remaining[index]
        return not remaining


class FirstFailureRunner(doctest.DocTestRunner):
    failure = None

    def report_failure(self, out, test, example, got):
        self.failure = self.failure or {
            "cause": "different output", "source": example.source, "expected": example.want, "actual": got}

    def report_unexpected_exception(self, out, test, example, exc_info):
        message = f"{exc_info[0].__name__}: {exc_info[1]}".split("\n")[0]
        self.failure = self.failure or {"cause": message[:300], "source": example.source}


def find_tests(module_key):
    module = importlib.import_module(MODULES[module_key])
    return [
        test for test in doctest.DocTestFinder().find(module, globs=vars(module).copy())
        if any(not example.options.get(doctest.SKIP) for example in test.examples)
        and not any(OTHER_HOST.search(example.source) for example in test.examples)
    ]


def run_test(url, test, connection):
    # The default action of the alarm also ends a process that is blocked in native code.
    signal.alarm(TIMEOUT_SECONDS)
    session = SparkSession.builder.remote(url).getOrCreate()
    session.conf.set("spark.sql.session.timeZone", os.environ["TZ"])
    test.globs["spark"] = session
    runner = FirstFailureRunner(UnorderedChecker(), verbose=False, optionflags=FLAGS)
    runner.run(test, out=io.StringIO().write)
    connection.send(runner.failure)
    if not session.is_stopped:
        session.client.release_session()
    os._exit(0)


def run_tests(url, module_key, names):
    """Returns the first failure of each test, or None. Each test has its own process and session."""
    warnings.simplefilter("ignore")
    logging.disable(logging.ERROR)
    # The finalizers of PySpark can deadlock.
    gc.disable()
    results = {}
    for test in find_tests(module_key):
        if test.name in names:
            receiver, sender = multiprocessing.Pipe(duplex=False)
            process = multiprocessing.get_context("fork").Process(target=run_test, args=(url, test, sender))
            process.start()
            sender.close()
            try:
                results[test.name] = receiver.recv()
            except EOFError:
                results[test.name] = {"cause": f"The test crashed, or took over {TIMEOUT_SECONDS} s"}
            process.join()
    return results


def run_all(url, pattern=".", baseline=None, process_count=3):
    """Runs the tests that match pattern and pass in baseline. Those that share tables run in turn."""
    # The expected outputs were recorded in this zone.
    os.environ.update(TZ="America/Los_Angeles", SPARK_CONNECT_MODE_ENABLED="1")
    time.tzset()
    parallel, serial = [], []
    for module_key in MODULES:
        names = [
            test.name for test in find_tests(module_key)
            if re.search(pattern, test.name) and (baseline is None or baseline.get(test.name, "") is None)
        ]
        if module_key in ("catalog", "readwriter"):
            serial.append((module_key, names))
        else:
            parallel += [(module_key, names[i:i + 25]) for i in range(0, len(names), 25)]
    results = {}
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(process_count, context) as pool:
        for future in [pool.submit(run_tests, url, *batch) for batch in parallel]:
            results.update(future.result())
        for batch in serial:
            results.update(pool.submit(run_tests, url, *batch).result())
    return results


def print_report(results):
    for module_key, module in MODULES.items():
        outcomes = [failure is None for name, failure in results.items() if name.startswith(module + ".")]
        print(f"{module_key:12}{sum(outcomes):4} of {len(outcomes)}")
    passed_count = sum(failure is None for failure in results.values())
    print(f"{'all':12}{passed_count:4} of {len(results)} ({passed_count / max(len(results), 1):.1%})")
    names_by_cause = collections.defaultdict(list)
    for name, failure in results.items():
        if failure:
            cause = re.sub(r"line \d+, column \d+: |'[^']*'|\d+", "", failure["cause"])[:90]
            names_by_cause[cause].append(name.rsplit(".", 1)[1])
    for cause, names in sorted(names_by_cause.items(), key=lambda item: -len(item[1])):
        print(f"{len(names):4} {cause}: {' '.join(names)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", nargs="?", default=os.environ.get("SPARK_REMOTE"), help="by default $SPARK_REMOTE")
    parser.add_argument("--match", default=".", help="a regular expression for the tests' names")
    parser.add_argument("--baseline", help="the --output of a run on Spark; only its passing tests run")
    parser.add_argument("--output", help="a JSON file for the result of each test")
    parser.add_argument("--require-all", action="store_true", help="fail unless every test passes")
    options = parser.parse_args()
    baseline = None
    if options.baseline:
        with open(options.baseline) as file:
            baseline = json.load(file)
    results = run_all(options.url, options.match, baseline)
    if options.output:
        with open(options.output, "w") as file:
            json.dump(results, file, indent=1)
    print_report(results)
    if options.require_all and (not results or any(results.values())):
        raise SystemExit(json.dumps({name: failure for name, failure in results.items() if failure}, indent=1))


if __name__ == "__main__":
    main()
