# Leads about the coordinator that were only read

Noted by models that read the code or ran load. None of these was reproduced or refuted by a run.

| Lead | By reading |
| --- | --- |
| A polled submit without `submit_id` gets an earlier submit's refusal | True for one identical request within 10 minutes, if the earlier client stopped polling. It cannot be told from that client's next poll. No job exists, and the next request is planned |
| A checkpoint PUT arrives after a standalone run's end | Possible: the worker does not wait for an upload in flight, and no process remains to delete it |
| An exception outside `JobReconciler` ends every leader's term | The exposure remains; no input that throws is known |
| A task that was interrupted twice holds up its stage; a batch and its duplicate stalled for 44 s | Not examined |
