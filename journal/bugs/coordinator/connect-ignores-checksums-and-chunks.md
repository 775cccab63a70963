# Spark Connect ignored checksums and chunking

Scripts: `specs-19`, `specs-18`. Found by a model tester.

- **Symptom.** A module that changed in transit ran, and a row above 128 MiB could not be collected.
- **Cause.** Neither field of the protocol was read.
- **Fix.** A wrong CRC fails the upload, because PySpark ignores `is_crc_successful`. A batch above 32 MiB goes in chunks, whose response ids have the batch's rows, so that any leader can resume between two.
- **Test.** `test_a_damaged_upload_is_refused`, `test_a_large_row_resumes_between_its_chunks` in `test_identity.py`.
