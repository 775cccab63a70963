"""The command line, the sessions and the recorded digests of a generator's comparison with Spark."""

import gc
import logging
import os

from pyspark.sql import SparkSession


def start_comparison(parser):
    """Returns the options, both sessions, and Spark's digests by seed. With --spark the digests are None, and otherwise its session is."""
    parser.add_argument("url", nargs="?", default=os.environ.get("SPARK_REMOTE"), help="by default $SPARK_REMOTE")
    parser.add_argument("--spark", help="the URL of Spark's server")
    parser.add_argument("--seed", type=int, default=0, help="of the first case")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--digests", help="a file of Spark's results, which is written with --spark and otherwise read")
    options = parser.parse_args()
    logging.disable(logging.ERROR)
    # The finalizers of PySpark can deadlock with a second session.
    gc.disable()
    lineal = SparkSession.builder.remote(options.url).create()
    spark = options.spark and SparkSession.builder.remote(options.spark).create()
    if spark:
        digests = dict.fromkeys(range(options.seed, options.seed + options.count))
    else:
        with open(options.digests) as file:
            digests = {int(seed): digest for seed, digest in map(str.split, file)}
    return options, lineal, spark, digests


def finish_comparison(options, digests, counts):
    if options.spark and options.digests:
        with open(options.digests, "w") as file:
            file.writelines(f"{seed} {digest}\n" for seed, digest in digests.items())
    print(dict(counts))
    raise SystemExit(counts["different"] > 0 or counts["equal"] == 0)
