# A configured pool overrides `--set pool=`

Found by a model that compared the manual with the code. With `pool = a` in the configuration file, `--set pool=b` ran the job in pool `a`. The same held for `name` and `--set job.name=`, and for `label` and `--set label.KEY=`.

**Cause.** These three options were applied after all of `--set`, wherever their values came from.

**Fix.** All settings of the file are applied first, and then those of the command line. It costs nothing.

Test: `OptionValuesTest.commandLineOverridesEitherFormOfAConfiguredSetting`.
