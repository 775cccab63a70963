# A shortage of descriptors looked like a wrong jar

Seen once by a model that ran fault tests; no script.

- **Symptom.** A batch failed with `INVALID_ARGUMENT`, "Cannot load the user functions ... ClassNotFoundException".
- **Cause.** The JDK's class loader opens a jar on first use, and drops it for good if that fails. A worker did not remember a failed first load, but its code was not transient.
  A dependency's jar that a call first needed during the shortage stayed lost for the job on that worker.
- **Fix.** The loader opens every jar at once and keeps it open; the JDK shares that descriptor with all later uses. A failure to open is `DISK_FULL`, as for other files.
- **Cost.** One descriptor per jar, also for an unused one.
- **Test.** `UserFunctionTest.survivesAShortageOfFileDescriptors`.
