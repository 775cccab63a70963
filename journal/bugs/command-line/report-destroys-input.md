# `run job.sql --report job.sql` emptied the script

No script. Noted by a model that read the commands.

- **Cause.** The report is truncated before anything is read. The configuration, a key store, a jar and an input file were lost in the same way.
- **Fix.** An existing file that is no report is refused if it is the script or the file of an option, or is inside a table's directory or the warehouse. `--report` is the only option that names an output file.
- **Rejected.** Refusing every file that is no report would break a caller that first writes a placeholder.
- **Test.** `CommandOutcomeTest.reportReplacesNoInput`.
