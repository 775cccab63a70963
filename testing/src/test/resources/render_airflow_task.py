"""Loads the DAG file sys.argv[1] with a fake of Airflow's API, and prints its task as a Bash script."""
import runpy
import shlex
import sys
from unittest.mock import MagicMock

# A retry and a cleared task have the same values as the first try.
TEMPLATE_VALUES = {"ds": "2027-01-07", "dag.dag_id": "attribution", "run_id": "scheduled__2027-01-07"}


def render_template(text):
    for name, value in TEMPLATE_VALUES.items():
        text = text.replace("{{ %s }}" % name, value)
    if "{{" in text:
        raise ValueError(f"TEMPLATE_VALUES lacks a variable of {text!r}")
    return text


fake_module = MagicMock()
fake_module.DAG.return_value.__exit__.return_value = False
for module_name in ("pendulum", "airflow.sdk", "airflow.providers.standard.operators.bash"):
    sys.modules[module_name] = fake_module
runpy.run_path(sys.argv[1])

fake_module.BashOperator.assert_called_once()
task = fake_module.BashOperator.call_args.kwargs
for variable, template in task["env"].items():
    print(f"export {variable}={shlex.quote(render_template(template))}")
print(render_template(task["bash_command"]))
