# Jars were neither verified nor streamed

Found by a model that reproduced the design leads and a model that tested the clients.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `leads-1-damaged-jar-commits-wrong-values` | One flipped bit changed a constant, and the job committed wrong values | Nothing compared the jar with the digest in its name, and the JDK ignores an entry's CRC32 | Each download verifies the SHA-256. The class loader verifies the CRC32 of each class and resource that it finds, for damage to the local copy |
| `clients-8-large-jar-kills-coordinators` | Five submits with a jar of 300 MiB killed both coordinators | Each read the jar into the heap, twice | Jars pass through temporary files, and are uploaded from a mapping |

**Cost.** One more temporary file per jar and submit, at most four at once. Each class and resource is read twice.

**Tests.** `ResourceLimitTest.damagedStoredJarFailsTheJob`, `ResourceLimitTest.submitDoesNotCopyAJarToTheHeap`, `UserFunctionTest.refusesAClassThatIsDamagedAfterTheJarWasOpened`.
