# One action mixed two definitions of a view

A model's lead, from [the fix for single jobs](query-read-an-old-view-over-new-rows.md).

- **Symptom.** A stored view was replaced during the first job of `observe`. The metric had the maximum 2, and the rows 12. A view that only the second job read was new, beside the first job's old table.
- **Cause.** `SharedInputs` kept the action's tables, but not its views.
- **Fix.** It keeps the views too. The action starts again if a job reads another query for a view, or reads a further view after the earlier tables have changed. A replacement by the same query causes no restart.
- **Cost.** A later job with a further view loads the earlier tables once more. An action fails with `INPUT_CHANGED` if a view's query changes in each of its 20 attempts. Not timed.
- **Not checked.** A view that is dropped between two jobs, and whose name a table takes.
- **Tests.** `test_all_jobs_read_one_definition_of_a_view` and `test_a_later_job_reads_further_views_at_the_same_state` in `test_identity.py`. Both failed before the fix.
