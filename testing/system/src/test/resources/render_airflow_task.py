"""Loads a DAG file with a fake of Airflow's API, and prints its task as a Bash script.

Arguments: DAG_FILE RUN_ID CLEAR_NUMBER. RUN_ID is scheduled__TIME, or manual__TIME for a run without a logical date.
"""
import datetime
import re
import runpy
import shlex
import sys
from types import SimpleNamespace
from unittest.mock import MagicMock

dag_file, run_id, clear_number = sys.argv[1:]
run_type, time_text = run_id.split("__")
run_time = datetime.datetime.fromisoformat(time_text)
TEMPLATE_CONTEXT = {
    "dag": SimpleNamespace(dag_id="attribution"),
    "dag_run": SimpleNamespace(
        logical_date=run_time if run_type == "scheduled" else None, run_after=run_time, clear_number=clear_number
    ),
    "macros": SimpleNamespace(timedelta=datetime.timedelta),
    "run_id": run_id,
}


def render_template(text):
    """The DAG's Jinja expressions are also Python expressions."""
    return re.sub(r"{{(.*?)}}", lambda match: str(eval(match[1], TEMPLATE_CONTEXT)), text)


fake_module = MagicMock()
fake_module.DAG.return_value.__exit__.return_value = False
for module_name in ("pendulum", "airflow.sdk", "airflow.providers.standard.operators.bash"):
    sys.modules[module_name] = fake_module
runpy.run_path(dag_file)

fake_module.BashOperator.assert_called_once()
task = fake_module.BashOperator.call_args.kwargs
for variable, template in task["env"].items():
    print(f"export {variable}={shlex.quote(render_template(template))}")
print(render_template(task["bash_command"]))
