#!/usr/bin/env bash
# Prints the main job with generated input and with summary.sql as its output, the table "summary".
# It reads and writes no data in a store, so it measures the engine alone.
set -euo pipefail
home=$(realpath "$(dirname "$0")/../..")
click_count=${1:?Usage: print-generated-job.sh CLICK_COUNT SEED}
visitor_count=$((click_count / 20 > 2000 ? click_count / 20 : 2000))
sed -E -e 's/^INSERT OVERWRITE (\w+)$/CREATE TEMPORARY VIEW \1 AS/' -e "s/\\$\{seed\}/$2/g" \
  -e "s/\\$\{click_count\}/$click_count/g; s/\\$\{order_count\}/$((click_count / 10))/g; s/\\$\{visitor_count\}/$visitor_count/g" \
  "$home/frontend/cli/src/main/resources/io/lineal/cli/generate_simple.sql" "$home/examples/attribution.sql"
echo "INSERT OVERWRITE summary"
cat "$home/benchmarks/cluster/summary.sql"
