# A flipped bit in a key or history object went unnoticed

Script: `leads-3-damaged-key-object-appends-twice`. Found by a model that reproduced the design leads.

**How it showed.** A damaged key started a second job, which appended twice. A damaged report gave a wrong row count.

**Cause.** Both objects were plain JSON, and a key that named an unknown job counted as unused.

**Fix.** Version 2 wraps the value with its CRC32C, in the same directories. A cluster also refuses a key whose job is missing or has another key,
which covers version 1 keys. Expiry therefore deletes keys before jobs.

**Cost.** A format change: the report is now under `value`. Version 1 objects open, and damage to a version 1 report stays undetected until it expires.

**Tests.** `JobHistoryTest.everyFlippedBitIsDetected`, `JobLogTest.keyThatNamesAnUnknownJobStartsNoSecondJob`; `StoredFormatTest` opens version 1.
