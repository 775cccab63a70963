# Reservations refused or slowed calls that 0.4.0 evaluated

- **Found by** a model tester, in the unreleased [reservations](expanding-function-arguments.md).
- **Symptom.** With 1 GiB, `format_string` with 30 indexed conversions and one argument of 4 MB failed with `OUT_OF_MEMORY`, as did `sentences` of 10 MB of prose. `RLIKE` of 100,000 rows with 200 alternating patterns of 1.6 KB took 13.5 s, against 1.1 and 2.6 s in 0.4.0, on a loaded machine.
- **Cause.** Each indexed conversion was charged for the longest argument, and each byte of a text for a word. The cache of patterns was cleared at 256 KiB, so every row compiled its pattern.
- **Fix.** One pass over a format counts the uses of each argument. `sentences` checks the heap as its parts accumulate. The cache is softly referenced, so it is dropped only when the heap is short.
- **Test.** `SmallHeapTest.evaluatesALongCallThatFitsInTheHeap`. `releasesCompiledPatternsThatTogetherExceedTheHeap` covers the cache's memory; no test covers its speed.
