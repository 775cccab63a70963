#!/usr/bin/env bash
# Scales workers by the metric lineal_demanded_slots, down to zero.
#   autoscale.sh URL[,URL...] SLOTS_PER_WORKER MAX_WORKER_COUNT COMMAND [ARGUMENT...]
# Runs COMMAND, with the worker count as its last argument, whenever that count changes. For example:
#   autoscale.sh https://c1:7400,https://c2:7400 16 400 \
#     aws autoscaling set-desired-capacity --auto-scaling-group-name lineal --desired-capacity
# LINEAL_TOKEN is any client token, and CURL_CA_BUNDLE names the cluster's certificate.
set -uo pipefail
if (($# < 4)) || [[ ! $2 =~ ^[1-9][0-9]*$ || ! $3 =~ ^[1-9][0-9]*$ ]]; then
  echo "Usage: $0 URL[,URL...] SLOTS_PER_WORKER MAX_WORKER_COUNT COMMAND [ARGUMENT...]" >&2
  exit 2
fi
IFS=, read -ra urls <<<"$1"
slots_per_worker=$2
max_worker_count=$3
shift 3
poll_seconds=${POLL_SECONDS:-10}
scale_down_delay_seconds=${SCALE_DOWN_DELAY_SECONDS:-300}

# Prints the leader's demand, or nothing if no coordinator leads. The token stays off the command line.
read_demanded_slots() {
  for url in "${urls[@]}"; do
    curl --silent --show-error --fail --max-time 5 --header @- "$url/metrics" <<<"${LINEAL_TOKEN:+Authorization: Bearer $LINEAL_TOKEN}" |
      awk '$1 == "lineal_leader_epoch" {epoch = $2} $1 == "lineal_demanded_slots" {slots = $2} END {if (epoch > 0) print epoch, slots}'
  done | sort -n | tail -1 | cut -d' ' -f2
}

# The count is unknown at the start, so only an increase from zero is applied without the delay.
current_count=
needed_at_seconds=$SECONDS
while true; do
  slot_count=$(read_demanded_slots)
  if [[ -z $slot_count ]]; then
    needed_at_seconds=$SECONDS
  else
    count=$(((slot_count + slots_per_worker - 1) / slots_per_worker))
    ((count <= max_worker_count)) || count=$max_worker_count
    ((count == 0 || count < ${current_count:-0})) || needed_at_seconds=$SECONDS
    if [[ $count != "$current_count" ]] && ((count > ${current_count:-0} || SECONDS - needed_at_seconds >= scale_down_delay_seconds)); then
      "$@" "$count" && current_count=$count
    fi
  fi
  sleep "$poll_seconds"
done
