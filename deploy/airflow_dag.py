"""Runs the attribution job nightly. The Airflow worker needs lineal on PATH and LINEAL_TOKEN set."""
import pendulum
from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

with DAG("attribution", schedule="0 2 * * *", start_date=pendulum.datetime(2027, 1, 1, tz="UTC"), catchup=False):
    BashOperator(
        task_id="attribute_clicks",
        # A retry repeats the submission key, so it attaches to the same job and reports its outcome.
        bash_command="""lineal run /opt/lineal/examples/attribution.sql --coordinator http://lineal:7400 \
          --table clicks="$LOGS/clicks" --table orders="$LOGS/orders" \
          --table hot_visitors="$LOGS/hot_visitors" --table salts="$LOGS/salts" \
          --submission-key "$SUBMISSION_KEY" """,
        env={"LOGS": "s3://example-bucket/logs/{{ ds }}", "SUBMISSION_KEY": "{{ dag.dag_id }}/{{ run_id }}"},
        append_env=True,
        retries=3,
    )
