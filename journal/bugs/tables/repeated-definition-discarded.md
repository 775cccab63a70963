# A repeated table, parameter or setting was discarded

- **Scripts:** `clients-7-repeated-table-definition-discarded`.
- **Found by:** a model that tested the clients.
- **Symptom:** `--table=t={mon,tue}.csv` read one file. A second `table` line, or any `--table`, discarded the file's definition,
  so a job overwrote another table.
- **Cause:** Picocli's maps and `Properties` keep the last value, and a file's value was only a default.
- **Fix:** `Assignments` merges the file and the command line name by name, and refuses two values for one name in one source. Any
  other key with two values is refused.
- **Cost:** A wrapper that overrides an earlier `--set` by repeating it is now refused.
- **Test:** `OptionValuesTest.refusesAValueThatWouldBeDiscarded` and `mergesConfiguredValuesByNameAndKeepsTheirText`.
