"""Restores --state from a backup with a pending script of two tables, after that job has succeeded and its snapshot of the first
table was overwritten and has expired. Then cancels the job. CONTROL=1 omits the expiry."""
import shutil
import subprocess
from cluster import run_reproduction


def check_cluster(cluster, is_control):
    cluster.start_cluster()
    coordinator, state, backup = cluster.coordinators[0], f"{cluster.root}/state", f"{cluster.directory}/backup"
    job_id = cluster.submit_job("INSERT OVERWRITE summary SELECT 1 AS night; INSERT INTO ledger SELECT id FROM range(1000)")["job_id"]
    coordinator.kill_process()
    shutil.copytree(state, backup)
    coordinator.start_process()
    worker = cluster.add_worker().start_process()
    assert cluster.wait_for_job(job_id)["state"] == "SUCCEEDED"
    assert cluster.run_job("INSERT OVERWRITE summary SELECT 2 AS night")["state"] == "SUCCEEDED"
    if not is_control:
        subprocess.run([cluster.lineal, "table", "expire", "summary", "--warehouse", cluster.warehouse, "--older-than", "0s"], env=cluster.environment, check=True)
    coordinator.kill_process()
    worker.kill_process()
    shutil.rmtree(state)
    shutil.copytree(backup, state)
    coordinator.start_process()
    cluster.call_leader("POST", f"/api/v1/jobs/{job_id}/cancel", {})
    status = cluster.wait_for_job(job_id, 30)
    print("After the restore:", status["state"], status["outputs"], status.get("error_code"), status.get("error_message"))
    worker.start_process()
    assert cluster.run_job("SELECT assert_true(sum(id) = 499500) FROM ledger")["state"] == "SUCCEEDED"
    print("ledger has the job's 1000 rows")
    return "ledger" not in str(status["outputs"]) and status.get("error_code") != "OUTCOME_UNKNOWN"


run_reproduction(check_cluster, coordinator_count=1, worker_count=0)
