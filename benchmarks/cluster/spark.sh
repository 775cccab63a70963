#!/usr/bin/env bash
# Runs one role of a standalone Spark cluster on the stores and input of node.sh, whose variables it shares.
#
#   spark.sh - - prepare                                             once, with Maven; then copy SPARK_HOME to all machines
#   spark.sh STORE_HOSTS MASTER_HOST master
#   spark.sh STORE_HOSTS MASTER_HOST worker DIRECTORY OWN_HOST       SIGUSR1 causes a silent loss; see supervise.py
#   spark.sh STORE_HOSTS MASTER_HOST run WORKER_COUNT CORES_PER_WORKER JOB ...    on MASTER_HOST; see SparkClusterPeer.java
#
# SPARK_HOME is required. SPARK_SETTINGS has further properties (key=value), with spaces between them.
set -euo pipefail
source "$(dirname "$0")/environment.sh"
: "${SPARK_HOME:?SPARK_HOME must name the directory that the prepare role fills}"
java=$("$home/bin/tools" java)
# cluster.sh also lists Lineal's standby.
master_host=${coordinator_hosts%%,*}
export JAVA_HOME=${java%/bin/java} SPARK_SCALA_VERSION=2.13 SPARK_LOCAL_HOSTNAME=$master_host
master_url=spark://$master_host:7077
spark_java=("$java" --add-opens=java.base/{java.lang.invoke,java.nio,sun.nio.ch,sun.util.calendar}=ALL-UNNAMED
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Dspark.worker.timeout=10
  -cp "$SPARK_HOME/conf:$SPARK_HOME/jars/*")

prepare_spark_home() {
  mkdir -p "$SPARK_HOME/conf"
  echo '<project><modelVersion>4.0.0</modelVersion><groupId>peers</groupId><artifactId>peer</artifactId><version>1</version>
    <dependencies><dependency><groupId>org.apache.spark</groupId><artifactId>spark-sql_2.13</artifactId><version>4.3.0</version>
    </dependency></dependencies></project>' > "$SPARK_HOME/pom.xml"
  # RocksDB, a quarter of the bytes, serves only streaming and the external shuffle service.
  "$home/bin/mvn" -q -f "$SPARK_HOME/pom.xml" dependency:copy-dependencies -DincludeScope=runtime \
    -DexcludeArtifactIds=rocksdbjni "-DoutputDirectory=$SPARK_HOME/jars"
  "$home/bin/lineal" --version
  local s3_jar=("$home"/dist/lib/s3-*.jar)
  cp "$home"/dist/lib/{lineal-core-*,lineal-storage-*,http{client,core}5-*,reactive-streams-*,*-"${s3_jar##*-}"} "$SPARK_HOME/jars"
  "${java}c" -nowarn -proc:none -cp "$SPARK_HOME/jars/*" -d "$SPARK_HOME/conf" "$home"/benchmarks/cluster/spark/*.java
  printf '%s\n' rootLogger.level=warn rootLogger.appenderRef.console.ref=console appender.console.type=Console \
    appender.console.name=console appender.console.target=SYSTEM_ERR appender.console.layout.type=PatternLayout \
    'appender.console.layout.pattern=%d{UNIX} %p %c{1}: %maxLen{%m}{400}%ex{1}%n' > "$SPARK_HOME/conf/log4j2.properties"
  touch "$SPARK_HOME/RELEASE"
}

run_jobs() {
  local worker_count=$1 cores=$2
  # Of 4 GiB per core, the rest is for the worker daemon, direct buffers and the page cache.
  local heap_mib=$((${SPARK_HEAP_MIB_PER_CORE:-2300} * cores))
  local properties=(
    "spark.master=$master_url" spark.driver.port=7079 spark.blockManager.port=7100 spark.ui.enabled=false
    "spark.executor.memory=${heap_mib}m" "spark.executor.cores=$((cores * ${SPARK_SLOTS_PER_CORE:-2}))"
    "spark.executor.extraJavaOptions=-Xms${heap_mib}m -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseParallelGC -XX:+UseCompactObjectHeaders"
    spark.hadoop.fs.s3.impl=StoreFileSystem spark.sql.sources.commitProtocolClass=ManifestCommitProtocol
    spark.sql.sources.parallelPartitionDiscovery.threshold=1000000 spark.locality.wait=0
    "spark.sql.shuffle.partitions=$((worker_count * cores * 6))" spark.sql.files.maxPartitionBytes=64m spark.io.compression.codec=zstd
    spark.shuffle.file.buffer=256k
    spark.sql.requireAllClusterKeysForCoPartition=false spark.sql.execution.bypassPartialAggregation=true
    spark.sql.join.preferSortMergeJoin=false spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold=256m
    spark.sql.optimizer.runtime.bloomFilter.enabled=false spark.sql.session.timeZone=UTC
    spark.sql.parquet.inferTimestampNTZ.enabled=false spark.sql.parquet.outputTimestampType=TIMESTAMP_MICROS
    # The defaults need two minutes to notice a silent loss, and abort a job after four failed attempts of a stage.
    spark.executor.heartbeatInterval=1s spark.network.timeout=10s spark.network.timeoutInterval=1s
    spark.shuffle.io.connectionTimeout=6s spark.shuffle.io.maxRetries=0 spark.rpc.askTimeout=30s
    spark.stage.maxConsecutiveAttempts=100 spark.task.maxFailures=100 spark.speculation=true
    ${SPARK_SETTINGS:-})
  local query_file
  query_file=$(mktemp)
  # Both joins reuse the exchange of the REPARTITION hint, so salted_clicks is evaluated and shuffled once.
  # That exchange cannot split a skewed partition, so clicks without a visitor, which match no order, are salted too.
  sed -e '/^INSERT OVERWRITE/d' -e 's/STAGE_ATTEMPT_ID()/0/' -e 's/;$//' \
    -e 's/WHEN h.visitor_id IS NULL/& AND c.visitor_id IS NOT NULL/' \
    -e '/^salted_clicks AS/{n;s|SELECT|SELECT /*+ REPARTITION(visitor_id, salt) */|}' "$home/examples/attribution.sql" > "$query_file"
  exec "${spark_java[@]}" -Xmx4g "${properties[@]/#/-D}" SparkClusterPeer "$query_file" "$home/benchmarks/cluster/summary.sql" "$worker_count" "${@:3}"
}

case $role in
  prepare) prepare_spark_home ;;
  master) exec "${spark_java[@]}" -Xmx512m org.apache.spark.deploy.master.Master --port 7077 ;;
  worker)
    SPARK_LOCAL_HOSTNAME=$2 SPARK_LOCAL_DIRS=$1/local exec python3 "$home/benchmarks/cluster/supervise.py" "--directory=$1" -- \
      "${spark_java[@]}" -Xmx128m -XX:TieredStopAtLevel=1 org.apache.spark.deploy.worker.Worker --port '{port}' --work-dir "$1/work" \
      --cores "$(($(nproc) * ${SPARK_SLOTS_PER_CORE:-2}))" --memory "$((${SPARK_HEAP_MIB_PER_CORE:-2300} * $(nproc)))m" "$master_url" ;;
  run) run_jobs "$@" ;;
  *) echo "Unknown role $role; see the start of $0" >&2; exit 2 ;;
esac
