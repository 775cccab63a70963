# `state = DIR` in a configuration file failed `job list`

Script: `operator-35`. Found by a model tester.

- **Symptom.** `The state is '/var/lineal/state'; expected one of [RUNNING, ...]`, with a file that worked in 0.3.0.
- **Cause.** The filter `--state` of 0.4.0 has the name of the directory option, and a key applies to all commands.
- **Fix.** The filter takes only the key `job.list.state`.
- **Test.** `OptionValuesTest.configuredStateDirectoryIsNoFilterOfJobs`.
