# Long patterns, formats and texts ended a worker

- **Found by** a model tester.
- **Symptom.** Huge arguments of `format_string`, `RLIKE`, `date_format` and `sentences` each ended a worker with an `OutOfMemoryError`.
- **Cause.** A string argument reserved 8 times its size. A compiled pattern or a list of words has an object for each character, and `%1$s` repeats an argument. 256 compiled patterns were cached whatever their size.
- **Fix.** A regular expression, a datetime or number pattern and `sentences` check for the room of their objects first. `format_string` counts its conversions and repeated arguments. The cache is cleared above 256 KiB of patterns.
- **Test.** `SmallHeapTest.refusesACallThatExpandsBeyondTheHeap`.

The factors, 256 bytes per character of a pattern and 96 per byte of a text, are estimates for the worst case and were not measured. A call that would just have fitted can be refused.
Some [were refused](overestimated-function-arguments.md), so formats, texts and the cache are now measured differently.
