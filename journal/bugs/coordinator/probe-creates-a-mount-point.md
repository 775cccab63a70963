# A write probe failed on the directory that it had created

Found by reading, in the [final check](../../final-check.md). No release has the bug.

- **Symptom.** A leader that could not write the first table of a namespace was not replaced by a standby that could.
- **Cause.** The first probe created the namespace's directory. Every later one took that empty directory for a mount point, and a takeover needs ten successes in a row.
- **Fix.** Inside a volume, the probe is written to the nearest directory that exists.
- **Test.** `WriteProbeTest.firstTableOfANamespaceIsWritableOnlyWithTheMount` now probes twice.
