# The closure of an unused transaction stayed

Found by `FaultHarnessTest` on MinIO, once, at a load average above 100. **Not fixed, and not reproduced.**

**Symptom.** A script with a `COMMIT` failed before its second transaction. After 84 faults, `_transaction-1/decision.json` of that job was still in the table's metadata directory, which P3 forbids. No reader sees that object.

**Likely cause, from reading.** Cleanup claims the decision `CLOSE`, deletes the job's files, and then deletes that claim. A deposed leader that resumes its cleanup after its successor has finished can claim the decision again, and be killed before it deletes it. `tryClose` and `deleteClosure` are as in release 0.4.1.
