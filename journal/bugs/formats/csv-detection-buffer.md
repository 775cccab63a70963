# Dialect detection buffered a whole CSV file

Scripts: `files-15-dialect-detection-buffers-whole-csv`. Found by a model that tested file inputs.

**Symptom.** A valid file with `"Lee, Ann;"` in its first rows killed workers, or was refused for a row above 128 MiB.

**Cause.** Under the candidate delimiter `;` the closing quote opens a value, and the window grew while any candidate lacked rows.

**Fix.** The window grows only for a dialect that can still be chosen, and only until one fits. Beside a dialect that fits, one
with an unterminated record above 128 KiB is dropped.

**Cost.** None.

**Tests.** `DialectDetectorTest`.
