# With unique REST table locations, `verify` rejected two first appends, and expiry kept their files

Script: `core-13-concurrent-first-appends-with-unique-rest-locations`. Found by a model that tested the core.

- **Cause:** each job got its own location from `stage-create`. The second committed from there into the first one's table, and records were sought only below the table's location.
- **Fix:** if the table has no record of a job whose files are outside it, the record is sought beside those files. It counts only if it has the table's UUID.
- **Open:** records of earlier releases have no UUID, so their tables keep the fault.
- **Test:** `RestCommitTest.filesAtTheLocationOfALostCreationAreVerifiedAndExpired`.
