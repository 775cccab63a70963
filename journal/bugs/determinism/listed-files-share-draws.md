# Two files of a path list had the same draws

Script: `recheck-24-files-of-a-list-share-draws`. Found by a model that tested [the fix of seeded draws](seeded-draws-depend-on-plan.md).

- **Symptom.** With `archive/clicks,clicks`, rows at equal positions of two equally named files drew the same values.
- **Cause.** A file was identified by what follows its common prefix with the location, and two files can have different prefixes.
- **Fix.** It is identified by its relative path from the first location, with `..` for each step up.
- **Cost.** None.
- **Test.** `SeededSplitTest.equallyNamedFilesOfAListDrawIndependently`.
