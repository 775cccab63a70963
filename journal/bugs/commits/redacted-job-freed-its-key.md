# A redacted job freed its key after a swap

Found by a model tester, with plain use and `redact=true`.

- **Symptom.** A job swapped two tables and then failed. Its repeated key ran it again, which swapped them back. 3 of 3 tries.
- **Cause.** Whether a failed job has published something is read from two notices in its error, and redaction replaced the whole message. For the same reason, a redacted job that another transaction had blocked never freed its key.
- **Fix.** A redacted error keeps these notices, without their names. A new field in the status would have needed a new version of the history, and the notices still for earlier records.
- **Test.** `RedactedOutcomeTest`.
