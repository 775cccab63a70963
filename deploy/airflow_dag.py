"""Runs the attribution job nightly. The Airflow worker needs lineal on PATH, client.p12, LINEAL_TOKEN and LINEAL_TLS_PASSWORD."""
import pendulum
from airflow.providers.standard.operators.bash import BashOperator
from airflow.sdk import DAG

with DAG("attribution", schedule="0 2 * * *", start_date=pendulum.datetime(2027, 1, 1, tz="UTC"), catchup=False):
    BashOperator(
        task_id="attribute_clicks",
        # The job overwrites its table, so each try can be a new job that reads the input as it is then.
        # A job that appends needs --submission-key, with which a retry only reports the first job's outcome.
        bash_command="""lineal run /opt/lineal/examples/attribution.sql \
          --coordinator https://lineal:7400 --tls-key-store /etc/lineal/client.p12 \
          --table clicks="$LOGS/clicks" --table orders="$LOGS/orders" \
          --table hot_visitors="$LOGS/hot_visitors" --table salts="$LOGS/salts" """,
        env={"LOGS": "s3://example-bucket/logs/{{ ds }}"},
        append_env=True,
        retries=3,
    )
