# One long value made the table output exhaust the heap

- **Scripts:** `clients-19-table-output-exhausts-heap`.
- **Found by:** a model that tested the clients.
- **Symptom:** A result of 150 kB ended with exit code 137.
- **Cause:** 10,000 rows were padded to the longest value, and joined.
- **Fix:** Padding stops at 200 characters, and a block also ends at 100,000 cells or 4 million characters.
- **Cost:** A row with a longer value is not aligned.
- **Test:** `OptionValuesTest.longValueDoesNotWidenOtherRows`.
