# A worker that resumed after an hour left its file

Script: `tools-8-resumed-worker-leaves-file-permanently`. Found by a model that tested the operator's tools.

**How it showed.** A worker was paused during a write, its job was cancelled, and it resumed after the repeated cleanup passes. It registered, and its file stayed.

**Cause.** It read the job's end from its socket before it registered, so the registration did not name the job. The write still completed.

**Fix.** A registration also lists the worker's last 256 ended jobs. The leader repeats the passes for a minute for those that ended while a process could still write.
A failover in that minute no longer ends these passes, since the worker lists the job to the next leader too.

**Cost.** Up to 8 KB per registration, and after a failover six more passes for each listed job that met a fault.

**Tests.** `JobRetentionTest.aWorkerThatReadTheEndAfterALongPauseRestartsTheCleanup`, `WorkerTest.reportsEndedJobsWhoseWritesMayBeLate`.
