# Each creation of a table restored the placeholders of all its recent drops

Found by a model tester, with plain use, in [a change](placeholders-blocked-a-namespace.md) after release 0.4.0.

- **Symptom.** A loop created and dropped the only table of a REST namespace. Round 1 sent 45 requests, round 11 sent 91, and round 41 sent 211.
- **Cause.** The last drop in a namespace deleted all placeholders, and the next creation restored one for each drop of the last 10 minutes.
- **Fix.** Once a name has been freed more than 8 times, its namespace keeps the placeholders until they expire.
- **Cost.** Another engine cannot drop that namespace for those 10 minutes, as after a swap.
- **Test.** `PlaceholderTest.repeatedCreationOfTheOnlyViewRestoresFewPlaceholders`.
