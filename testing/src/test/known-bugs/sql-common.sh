# Shared set-up of the SQL reproductions; $1 is the checkout.
set -u
lineal=$(realpath "$1")/bin/lineal
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export TMPDIR=$work_directory XDG_STATE_HOME=$work_directory/state LINEAL_JAVA_OPTIONS=${LINEAL_JAVA_OPTIONS:--Xmx1g}
options=(--warehouse "$work_directory/warehouse" --workers 1 --worker-cores 2 --worker-memory 512m)
# Runs the script on standard input as a standalone job; the arguments are further options.
run_script() { cat > job.sql; "$lineal" run job.sql "${options[@]}" "$@" > job.log 2>&1; }
# Prints the rows of query $1 as CSV without the header; the other arguments are further options.
run_query() { "$lineal" query "$1" --format csv "${options[@]}" "${@:2}" 2> query.log | tail -n +2 | tr -d '\r'; }
