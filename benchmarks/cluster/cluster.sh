#!/usr/bin/env bash
# Drives a whole benchmark cluster. Run the same command on every machine; each does its role's part in the background.
#
#   cluster.sh CONFIG_FILE OWN_HOST stores                        starts MinIO, and samples each machine into machine.log
#   cluster.sh CONFIG_FILE OWN_HOST lineal LABEL HOME JOB ...     replaces the running engine by the Lineal in HOME, and runs the jobs
#   cluster.sh CONFIG_FILE OWN_HOST jobs LABEL HOME JOB ...       runs further jobs on that Lineal
#   cluster.sh CONFIG_FILE OWN_HOST spark LABEL JOB ...           replaces the running engine by Spark, and runs the jobs
#   cluster.sh CONFIG_FILE OWN_HOST losses UNIX_TIME SECONDS      loses 5% of the workers silently in the middle of each sixth of SECONDS
#   cluster.sh CONFIG_FILE OWN_HOST mass-loss UNIX_TIME PERCENT   loses PERCENT of the workers silently at once
#   cluster.sh CONFIG_FILE OWN_HOST leader-kill UNIX_TIME         kills the leader, which returns as the standby; needs standby_host
#   cluster.sh CONFIG_FILE OWN_HOST stage-loss UNIX_TIME PERCENT STAGE_ID TASK_PERCENT    both faults, once the first job after UNIX_TIME is that far
#   cluster.sh CONFIG_FILE OWN_HOST transfers UNIX_TIME SECONDS DATASET PUT_MB SHUFFLE_MB    per worker; SECONDS is the time allowed for each kind
#   cluster.sh CONFIG_FILE OWN_HOST log | stop
#
# Each start of an engine needs a new LABEL, which names its job log.
# A JOB is DATASET[,start=UNIX_TIME][,SETTING=VALUE ...], or for Lineal generate,DATASET,OPTION,... with the options of lineal generate.
# docs/internals/benchmarks.md describes CONFIG_FILE.
set -uo pipefail
scripts=$(dirname "$(realpath "$0")")
config_file=$1 own_host=$2 action=$3
shift 3
declare -A expected_summaries
source "$config_file"
mkdir -p "$work_directory" "$log_directory"
ulimit -n "$(ulimit -Hn)"

join_words() { local IFS=,; echo "$*"; }

# The coordinator's machine also has the store of the job log.
hosts=("$(join_words "$coordinator_host" "${store_hosts[@]}")" "$coordinator_host${standby_host:+,$standby_host}")
worker_count=${#worker_hosts[@]}
role=store
[[ $own_host != "$coordinator_host" ]] || role=coordinator
[[ $own_host != "${standby_host:-}" ]] || role=standby
for index in "${!worker_hosts[@]}"; do
  [[ $own_host != "${worker_hosts[index]}" ]] || role=worker worker_index=$index
done

run_node() { "$scripts/node.sh" "${hosts[@]}" "$@"; }

# Arguments: the process's name, its log's name, the earliest Unix time, the command.
start_process() {
  setsid bash -c 'while ((EPOCHSECONDS < $0)); do sleep 0.2; done; exec "$@"' "${@:3}" >> "$log_directory/$2.log" 2>&1 < /dev/null &
  echo $! > "$work_directory/$1.pid"
}

stop_processes() {
  for name in "$@"; do
    [[ -f $work_directory/$name.pid ]] || continue
    local group_id=$(<"$work_directory/$name.pid")
    kill -TERM -- "-$group_id" && timeout 3 tail "--pid=$group_id" -s 0.1 -f /dev/null
    kill -KILL -- "-$group_id"
    rm "$work_directory/$name.pid"
  done 2> /dev/null
}

run_lineal_job() {
  local label=$1 job=$2 fields settings=()
  IFS=, read -ra fields <<< "$job"
  if [[ ${fields[0]} == generate ]]; then
    WAREHOUSE_NAME=${fields[1]} run_node generate "${fields[@]:2}" 2>&1 | tail -1
    return
  fi
  export WAREHOUSE_NAME=${fields[0]}
  for field in "${fields[@]:1}"; do
    if [[ $field == start=* ]]; then
      while ((EPOCHSECONDS < ${field#*=})); do sleep 0.1; done
    else
      settings+=(--set "$field")
    fi
  done
  local report=$log_directory/$label-$EPOCHSECONDS summary verdict=MISMATCH
  summary=$(run_node run "$report.json" "${settings[@]}" 2> "$report.log" | tail -1)
  [[ $summary != "${expected_summaries[$WAREHOUSE_NAME]:-none}" ]] || verdict=VERIFIED
  echo "$label $job $(python3 "$scripts/print_report.py" "$report.json") summary=$summary $verdict"
  run_node lineal table expire attributed_clicks "--warehouse=s3://data/$WAREHOUSE_NAME" --older-than=0s --retain-last=1 >> "$report.log" 2>&1
}

# Arguments: the label. The worker then appends a line for each batch to LABEL-batches.log.
configure_batch_log() {
  printf '%s\n' handlers=java.util.logging.ConsoleHandler io.lineal.worker.BatchLog.{level=FINE,handlers=java.util.logging.FileHandler} \
    java.util.logging.FileHandler.{"pattern=$log_directory/$1-batches.log",append=true,formatter=java.util.logging.SimpleFormatter} \
    'java.util.logging.SimpleFormatter.format=%5$s%n' > "$work_directory/logging.properties"
  export LINEAL_JAVA_OPTIONS="${LINEAL_JAVA_OPTIONS:-} -Djava.util.logging.config.file=$work_directory/logging.properties"
}

measure_transfers() {
  local start_time=$1 seconds=$2 dataset=$3
  local transfer=(python3 "$scripts/store_transfers.py" "--servers=$(join_words "${store_hosts[@]/%/:9000}")"
    "--index=$worker_index" "--worker-count=$worker_count")
  echo "$start_time get $("${transfer[@]}" get "--prefixes=$dataset/clicks/data/,$dataset/orders/data/" "--start-time=$start_time")"
  echo "$start_time put $("${transfer[@]}" put "--megabytes=$4" "--start-time=$((start_time + seconds))")"
  unset 'worker_hosts[worker_index]'
  echo "$start_time all_to_all $(python3 "$scripts/all_to_all.py" "--peers=$(join_words "${worker_hosts[@]}")" "--megabytes=$5" \
    "--start-time=$((start_time + seconds * 5 / 2))")"
}

# Arguments: the Unix time, and optionally a command to wait for after it. Each fault has its own name, so that several can be pending.
schedule_loss() { start_process "fault-$1" losses "$1" "${self[@]}" run-loss "${@:2}"; }

# Arguments: the Unix time, the percentage. The time selects the victims, so that runs lose different workers.
is_victim() { (((worker_index + $1) % worker_count * 100 / worker_count < $2)); }

# Arguments: a command that waits for the time of the kill.
# The role is read before the kill, or the standby could kill itself after its takeover.
kill_leader() {
  curl -sL --location-trusted -H @- "http://$own_host:7400/api/v1/cluster" <<< "Authorization: Bearer $LINEAL_TOKEN" |
    python3 -c 'import json, sys; print(next(entry["url"] for entry in json.load(sys.stdin)["coordinators"] if entry["leader"]))' |
    grep -qx "http://$own_host:7400" || return 0
  "$@" || return
  # The lost workers poll the leader too, and need to see the stage first.
  sleep 0.3
  pkill -KILL -g "$(<"$work_directory/engine.pid")" -x java && echo "Killed the leader at $EPOCHSECONDS"
}

self=("$0" "$config_file" "$own_host")
wait_for_stage=(python3 "$scripts/wait_for_stage.py" "${hosts[1]}")
# A process that starts after this delay no longer meets the previous engine's.
start_time=$((EPOCHSECONDS + 4))
case $action in
  lineal | spark | stop) stop_processes series engine $(cd "$work_directory" && compgen -G 'fault-*.pid' | sed 's/.pid$//') ;;
  stores) start_process sampler machine 0 python3 "$scripts/sample_machine.py" ;;
  jobs | losses | mass-loss | leader-kill | stage-loss | transfers | log | run-jobs | run-loss | run-leader-kill | run-transfers) ;;
  *) echo "Unknown action $action; see the start of $0" >&2; exit 2 ;;
esac
case $action-$role in
  stores-store | stores-coordinator) start_process store store 0 "$scripts/node.sh" "${hosts[@]}" store "$work_directory/store" ;;
  lineal-worker)
    configure_batch_log "$1"
    LINEAL=$2/bin/lineal start_process engine "$1" 0 "$scripts/node.sh" "${hosts[@]}" supervised-worker "$work_directory/worker" ;;
  lineal-coordinator | lineal-standby)
    LINEAL=$2/bin/lineal BENCHMARK_NAME=$1 start_process engine "$1" 0 bash -c 'until "$@"; do sleep 15; done' - \
      "$scripts/node.sh" "${hosts[@]}" coordinator "$own_host"
    [[ $role == standby ]] || start_process series series "$start_time" "${self[@]}" run-jobs "$@" ;;
  jobs-coordinator) start_process series series 0 "${self[@]}" run-jobs "$@" ;;
  run-jobs-coordinator)
    export LINEAL=$2/bin/lineal
    run_node wait "$worker_count" || exit
    for job in "${@:3}"; do run_lineal_job "$1" "$job"; done
    echo "$1 ended at $EPOCHSECONDS" ;;
  spark-worker) start_process engine "$1" "$start_time" "$scripts/spark.sh" "${hosts[@]}" worker "$work_directory/worker" "$own_host" ;;
  spark-coordinator)
    start_process engine "$1" 0 "$scripts/spark.sh" "${hosts[@]}" master
    jobs=("${@:2}")
    start_process series series "$start_time" bash -c '"$@" 2> "$0"; echo "Spark ended at $EPOCHSECONDS"' "$log_directory/$1-driver.log" \
      "$scripts/spark.sh" "${hosts[@]}" run "$worker_count" "$worker_cores" "${jobs[@]/#/s3://data/}" ;;
  losses-worker)
    # The start time selects the victims, so that runs lose different workers.
    step=$(((worker_index + $1) % worker_count * 20 / worker_count))
    ((step >= 6)) || schedule_loss $(($1 + (2 * step + 1) * $2 / 12)) ;;
  mass-loss-worker) ! is_victim "$1" "$2" || schedule_loss "$1" ;;
  run-loss-worker) "${@:-true}" && kill -USR1 "$(<"$work_directory/engine.pid")" && echo "Lost at $EPOCHSECONDS" ;;
  stage-loss-worker) ! is_victim "$1" "$2" || schedule_loss "$1" "${wait_for_stage[@]}" "$1" "$3" "$4" ;;
  stage-loss-coordinator | stage-loss-standby) start_process "fault-$1" losses "$1" "${self[@]}" run-leader-kill "${wait_for_stage[@]}" "$1" "$3" "$4" ;;
  leader-kill-coordinator | leader-kill-standby) start_process "fault-$1" losses $(($1 - 2)) "${self[@]}" run-leader-kill sleep 1.7 ;;
  run-leader-kill-*) kill_leader "$@" ;;
  transfers-worker) start_process transfers transfers 0 "${self[@]}" run-transfers "$@" ;;
  run-transfers-worker) measure_transfers "$@" ;;
  log-coordinator) echo "$EPOCHSECONDS"; tail "-${1:-30}" "$log_directory/series.log" ;;
esac
