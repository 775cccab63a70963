#!/usr/bin/env bash
# Runs one role of a multi-machine benchmark on this machine. The caller sets LINEAL_TOKEN,
# LINEAL_WORKER_SECRET, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the same values everywhere.
#
#   node.sh STORE_HOSTS COORDINATOR_HOSTS store DIRECTORY          needs minio on PATH
#   node.sh STORE_HOSTS COORDINATOR_HOSTS coordinator OWN_HOST
#   node.sh STORE_HOSTS COORDINATOR_HOSTS worker DIRECTORY [REPLACEMENT_DELAY_SECONDS]
#   node.sh STORE_HOSTS COORDINATOR_HOSTS supervised-worker DIRECTORY     SIGUSR1 causes a silent loss; see supervise.py
#   node.sh STORE_HOSTS COORDINATOR_HOSTS wait WORKER_COUNT
#   node.sh STORE_HOSTS COORDINATOR_HOSTS generate CLICK_COUNT [OPTION ...]
#   node.sh STORE_HOSTS COORDINATOR_HOSTS run REPORT_FILE [OPTION ...]     prints the output's summary
#   node.sh STORE_HOSTS COORDINATOR_HOSTS traffic                  prints the stores' totals since their start
#   node.sh STORE_HOSTS COORDINATOR_HOSTS lineal COMMAND [OPTION ...]
#
# Hosts have commas between them. The first store holds the job log; the others share tables and
# checkpoints. BENCHMARK_NAME separates clusters that share stores, and JOB_FILE replaces the main job.
# WAREHOUSE_NAME selects the tables of another BENCHMARK_NAME, and LINEAL the launcher of another build.
# A store throttles the requests beyond STORE_CONCURRENCY (default 2000).
set -euo pipefail
source "$(dirname "$0")/environment.sh"
lineal=${LINEAL:-$home/bin/lineal}
urls=$(format_hosts "$coordinator_hosts" 'http://&:7400')
worker_command=("$lineal" worker "--coordinator-address=$(format_hosts "$coordinator_hosts" '&:7401')")

case $role in
  store)
    mkdir -p "$1/state" "$1/data"
    MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
      MINIO_CALLHOME_ENABLE=off MINIO_API_REQUESTS_MAX=${STORE_CONCURRENCY:-2000} MINIO_SCANNER_SPEED=slowest \
      MINIO_PROMETHEUS_AUTH_TYPE=public exec minio server --address :9000 "$1" ;;
  coordinator)
    exec "$lineal" coordinator "--state=s3://state/$name" "--checkpoint-directory=s3://data/$name-checkpoints" \
      --http-address=0.0.0.0:7400 --control-address=0.0.0.0:7401 "--advertised-host=$1" ;;
  worker)
    while true; do
      rm -rf "$1"
      "${worker_command[@]}" --shuffle-address=0.0.0.0:7402 "--data-directory=$1" || true
      sleep "${2:-60}"
    done ;;
  supervised-worker)
    exec python3 "$home/benchmarks/cluster/supervise.py" "--directory=$1" -- \
      "${worker_command[@]}" '--shuffle-address=0.0.0.0:{port}' "--data-directory=$1" ;;
  wait)
    for _ in {1..300}; do
      worker_count=$(curl -sL --location-trusted -H @- "${urls%%,*}/api/v1/cluster" <<< "Authorization: Bearer $LINEAL_TOKEN" |
        grep -o '"ACTIVE"' | wc -l) || true
      ((worker_count >= $1)) && exit
      sleep 1
    done
    echo "Only $worker_count of $1 workers registered" >&2
    exit 1 ;;
  generate) exec "$lineal" generate "--coordinator=$urls" "--output=$warehouse" "--clicks=$1" "${@:2}" ;;
  run)
    "$lineal" run "${JOB_FILE:-$home/examples/attribution.sql}" "--coordinator=$urls" "--warehouse=$warehouse" "--report=$1" "${@:2}"
    exec "$lineal" query - "--coordinator=$urls" "--warehouse=$warehouse" --format=csv < "$home/benchmarks/cluster/summary.sql" ;;
  traffic)
    curl -sS "http://{$store_hosts}:9000/minio/v2/metrics/cluster" | awk '
      /^minio_s3_requests_total/ { requests += $NF }
      /^minio_s3_traffic_sent_bytes/ { read_bytes += $NF }
      /^minio_s3_traffic_received_bytes/ { written_bytes += $NF }
      END { printf "requests=%d read_gb=%.2f written_gb=%.2f\n", requests, read_bytes / 1e9, written_bytes / 1e9 }' ;;
  lineal) exec "$lineal" "$@" ;;
  *) echo "Unknown role $role; see the start of $0" >&2; exit 2 ;;
esac
