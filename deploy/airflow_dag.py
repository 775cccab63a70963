"""Attributes the previous day's clicks nightly, into that day's partition of daily_attributed_clicks.

The Airflow worker needs lineal on PATH, client.p12, LINEAL_TOKEN and LINEAL_TLS_PASSWORD.
"""
import pendulum
from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

with DAG("attribution", schedule="0 2 * * *", start_date=pendulum.datetime(2027, 1, 1, tz="UTC"), catchup=False, max_active_runs=1):
    BashOperator(
        task_id="attribute_clicks",
        bash_command="""set -eo pipefail
        cluster=(--coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12)
        logs=s3://example-bucket/logs/$DAY
        key_prefix="airflow:{{ dag.dag_id }}:$DAY:"
        key=$key_prefix$RUN_KEY

        # The job of a killed task keeps running. Another run's job for this day could commit last, with older input.
        job_ids=$(lineal job list --limit 1000 "${cluster[@]}" | awk '$2 == "RUNNING" || $2 == "COMMITTING" {print $1}')
        for job_id in $job_ids; do
          status=$(lineal job status "$job_id" --format json "${cluster[@]}")
          if [[ $status == *'"'"$key_prefix"* && $status != *'"'"$key"'"'* ]]; then lineal job cancel "$job_id" "${cluster[@]}"; fi
        done

        # The example replaces a whole table, so take only its query.
        query=$(sed '1,/^INSERT OVERWRITE/d' /opt/lineal/examples/attribution.sql)
        script="INSERT OVERWRITE daily_attributed_clicks PARTITION (day = DATE '$DAY') $query"
        exec lineal run - --submission-key "$key" \
          --coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12 \
          --table clicks="$logs/clicks" --table orders="$logs/orders" \
          --table hot_visitors="$logs/hot_visitors" --table salts="$logs/salts" <<<"$script" """,
        env={
            # A manually triggered run can lack a logical date.
            "DAY": "{{ (dag_run.logical_date or dag_run.run_after).date() - macros.timedelta(days=1) }}",
            # All tries share one key: a retry attaches to a running or succeeded job, and repeats a failed one.
            # Clearing an ended run changes the key, so the job runs again on the current input.
            "RUN_KEY": "{{ run_id }}:{{ dag_run.clear_number }}",
        },
        append_env=True,
        retries=3,
    )
