# The configuration file's values were changed or ignored

- **Scripts:** `clients-17-config-values-interpolated`, `tools-1-config-key-of-table-expire-is-ignored`,
  `tools-5-flag-inverts-config-value`.
- **Found by:** Models that tested the clients and the operator's tools.
- **Symptom:** `$$` became `$`, and `${UNSET}` became `null`. `table expire.retain-last = 10` was ignored, so snapshots were
  deleted. `--analyze` turned a configured `analyze = true` off.
- **Cause:** Picocli interpolates defaults, and a flag inverts its default. A space ends a key of a properties file, so the line
  was a value of `table`.
- **Fix:** Interpolation is off. `${` is refused outside `param`, because a file that relied on it would now name another
  directory. Each flag has a fallback value. A command of two words is accepted with a space or a dot.
- **Cost:** None.
- **Test:** `OptionValuesTest.mergesConfiguredValuesByNameAndKeepsTheirText`, `keyCanNameACommandOfTwoWords` and
  `flagKeepsItsMeaningWhenTheConfigurationSetsIt`.
