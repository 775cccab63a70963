# A part of `randomSplit` got later rows

Script: `known-R13`. Found by a model tester.

- **Symptom.** After a write of the source, the fifth part overlapped the first.
- **Cause.** A part was assigned to its call by a window of two plan ids.
- **Fix.** The id of any other relation, such as that of the write, shows that all earlier calls have ended. Bounds rise within a call, which tells most other cases apart. The rest is refused: a write of an old DataFrame, and then a part after a gap.
- **Cost.** One more write of the record per split.
- **Test.** `test_all_parts_of_a_split_precede_a_write` in `test_identity.py`.
