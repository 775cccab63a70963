# Standalone commands lose a key, or leave a scratch directory

Found by models that tested the clients and the operator's tools. Test: `StandaloneRunTest`.

| Script | Cause | Fix |
| --- | --- | --- |
| `clients-9-standalone-query-ignores-key`, and the second trigger of `operator-16-standalone-submission-key` | `query` keeps its log in the scratch directory, but the guard looked at the request's warehouse. The key was recorded where no later command looks, and kept that directory alive | The guard asks where the engine's log is. A standalone query deletes its result at exit, so a repetition has nothing to attach to, and the key is refused |
| The first trigger of `operator-16` | A repeated run found its result deleted, and that error replaced the outcome | `run` reports the commit, and says that the rows are gone |
| `operator-8-container-run-never-cleans-killed-run` | A process skipped the scratch directories with its own process id, which every container's first process has | The name has a random id of the process |
