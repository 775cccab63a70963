# An unmount during a commit's preparation failed the job

Found by the fault harness (`--commit-faults UNMOUNT_WAREHOUSE`).

**How it showed.** After an unmount of under 3 s, two jobs ended with `INPUT_CHANGED`: a manifest list "does not exist". The tables were intact.

**Cause.** The preparation checked the mount before it read manifests and listed the staged files, and took a later miss for a deletion.

**Fix.** After a missing file or a conflict it checks the mount again, and is repeated like any blocked preparation.
An unmount that begins and ends between two checks still fails the job; nothing is lost then.

**Cost.** Up to four listings per failed preparation.

**Test.** `VanishingMountTest` unmounts at each request of a preparation.
