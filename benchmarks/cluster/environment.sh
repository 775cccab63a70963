# Sourced by node.sh and spark.sh. Takes STORE_HOSTS, COORDINATOR_HOSTS and the role from their arguments.
home=$(realpath "$(dirname "$0")/../..")
store_hosts=$1 coordinator_hosts=$2 role=$3
shift 3

format_hosts() { sed -E "s|[^,]+|$2|g" <<< "$1"; }

name=${BENCHMARK_NAME:-main}
warehouse=s3://data/${WAREHOUSE_NAME:-$name}
export AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export LINEAL_S3_ENDPOINTS="state=http://${store_hosts%%,*}:9000;data=$(format_hosts "${store_hosts#*,}" 'http://&:9000')"
