"""Runs the attribution job nightly. The Airflow worker needs lineal on PATH, client.p12, LINEAL_TOKEN and LINEAL_TLS_PASSWORD."""
import pendulum
from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

with DAG("attribution", schedule="0 2 * * *", start_date=pendulum.datetime(2027, 1, 1, tz="UTC"), catchup=False, max_active_runs=1):
    BashOperator(
        task_id="attribute_clicks",
        # The job overwrites its table, so each try has a new submission key and reads the input as it is then.
        # A job that appends needs no loop and one key for all tries, with which a retry only reports the first job's outcome.
        # The job of a killed try keeps running and could commit last, so the loop cancels it and waits for its end.
        bash_command="""set -eo pipefail
        cluster=(--coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12)
        key_prefix="airflow:{{ dag.dag_id }}:"
        job_ids=$(lineal job list --limit 1000 "${cluster[@]}" | awk '$2 == "RUNNING" || $2 == "COMMITTING" {print $1}')
        for job_id in $job_ids; do
          status=$(lineal job status "$job_id" --format json "${cluster[@]}")
          if [[ $status == *'"'"$key_prefix"* ]]; then lineal job cancel "$job_id" "${cluster[@]}"; fi
        done
        exec lineal run /opt/lineal/examples/attribution.sql --submission-key "$key_prefix$(date +%s%N)" \
          --coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12 \
          --table clicks="$LOGS/clicks" --table orders="$LOGS/orders" \
          --table hot_visitors="$LOGS/hot_visitors" --table salts="$LOGS/salts" """,
        env={"LOGS": "s3://example-bucket/logs/{{ ds }}"},
        append_env=True,
        retries=3,
    )
