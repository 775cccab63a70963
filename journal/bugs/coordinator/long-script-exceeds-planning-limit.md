# Long scripts exceeded the planning limit

Script: `script-6-sixty-updates-exceed-planning-limit`, found by a model that tested scripts. Release `ac5a70b3` plans these scripts.

- **Symptom.** 65 `UPDATE` statements, or a chain of 1,500 views, were refused after 15 s of CPU time, with a stack trace on standard error.
- **Causes.** `SharedPlanSplitter` pruned the whole script once per shared plan. Each view definition converted every dependency of every view to lower case. The thread that frees a planner's permit rethrew the planner's failure.
- **Fix.** The used columns are kept until a split adds reads, a view is looked up in the set, and the permit's thread joins the planner's. `ColumnRegistry` also keeps the inputs of each column that it has searched.
- **Failed attempt.** Pruning only the readers of each shared plan saved too little, because the late statements have the largest plans.
- **Cost.** 65 updates take 12.8 CPU s against the release's 9.7 s (one run each, on a loaded machine). A column that a later simplification removes still counts as used when a split is decided.
- **Test.** `LongScriptTest`. Planning allocated 11,068 and 122 MiB before the fix, and 4,730 and 55 MiB after it.
