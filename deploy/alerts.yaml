# Prometheus rules for one cluster. Scrape every coordinator in a job named "lineal", with any client token:
#   - job_name: lineal
#     scheme: https
#     tls_config: {ca_file: cluster.pem}
#     authorization: {credentials_file: token}
#     static_configs: [{targets: ["coordinator-1:7400", "coordinator-2:7400"]}]
groups:
  - name: lineal
    rules:
      - alert: LinealNoLeader
        expr: absent(lineal_leader_epoch > 0)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No coordinator leads. Check the coordinators and their store.}
      - alert: LinealCoordinatorDown
        expr: up{job="lineal"} == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Coordinator {{ $labels.instance }} does not answer."}
      - alert: LinealFrequentFailovers
        expr: max(lineal_leader_epoch) - max(lineal_leader_epoch offset 30m > 0) > 3
        labels: {severity: warning}
        annotations: {summary: The leader has changed over 3 times in 30 minutes.}
      - alert: LinealJobsWithoutWorkers
        expr: lineal_pending_tasks > 0 and on (instance) lineal_slots == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: Tasks are pending and no worker is registered.}
      - alert: LinealJobFailed
        expr: sum(increase(lineal_jobs_ended_total{state="FAILED"}[15m])) > 0
        labels: {severity: info}
        annotations: {summary: A job has failed. See lineal job list.}
      - alert: LinealJobRunsLong
        expr: lineal_oldest_job_seconds > 4 * 3600
        labels: {severity: warning}
        annotations: {summary: A job has run for over 4 hours.}
      - alert: LinealWorkerDiskFull
        expr: lineal_worker_disk_free_bytes / lineal_worker_disk_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Worker {{ $labels.worker }} has under 10% of its disk free."}
      - alert: LinealWorkerHeapFull
        # The minimum omits the garbage between two collections.
        expr: min_over_time(lineal_worker_heap_used_bytes[10m]) / lineal_worker_heap_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Worker {{ $labels.worker }} keeps over 90% of its heap in use."}
      - alert: LinealWorkersExcluded
        expr: lineal_workers{state="EXCLUDED"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: Workers are excluded. The timeline of a job has their errors.}
      - alert: LinealHeavySpilling
        expr: sum(rate(lineal_spilled_bytes_total[15m])) / sum(lineal_slots) > 10e6
        for: 15m
        labels: {severity: info}
        annotations: {summary: Each slot spills over 10 MB/s. Add memory per core.}
      - alert: LinealSlowJobLog
        expr: rate(lineal_log_append_seconds_sum[5m]) / rate(lineal_log_append_seconds_count[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: An append to the job log takes over 1 s.}
