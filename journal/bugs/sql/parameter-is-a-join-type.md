# A join type in `--param` became an alias

Found by a model tester. `FROM a ${type} JOIN b USING (id)` with `LEFT` or `ANTI` ran an inner join. And `INTERVAL ${period}` with `7 days`, which 0.4.0 ran as Spark does, was refused.

**Cause.** A value in the form of a name is always a quoted name, here the alias of `a`. `AmbiguousParameters` saw only strings, and took each one that parses as SQL for another meaning.

**Fix.** A join type before another word of a join is refused. A string after `INTERVAL` is accepted. Refusing every keyword would break columns such as `left` and `date`.

**Cost.** None measured.

**Tests.** `ScriptTextTest.refusesAValueThatSparkWouldReadAsSql` and `keepsOtherValuesAsStrings`.
