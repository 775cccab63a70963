# A duplicated deletion removed `_SUCCESS` permanently

**Found by** a model tester.

**How it showed.** A gateway sent an export's deletion of `_SUCCESS` twice, and the second copy arrived 1 s after the job's success. The file was still missing after 100 s.

**Cause.** A deletion kept its record, by which cleanup restores the file, only if Lineal itself had repeated the request. A reply does not show what a gateway has sent.

**Fix.** On an object store every deletion keeps its record for an hour, and `RepeatedRequests` is gone. A publisher sends no deletion if its listing has no `_SUCCESS`; earlier exports are revoked by then.
A conditional deletion was not tried: the file is empty, so its ETag does not tell two exports apart.

**Cost.** Such a job's cleanup repeats for an hour, once a minute. A consumer's deletion of `_SUCCESS` in that hour is undone too, unless it has moved a file of the export.
A consumer that deletes the file after each export is not affected, because the next export then sends no deletion.

**Test.** `ExportPublisherTest.cleanupRestoresTheSuccessFileOnlyIfTheExportHasDeletedIt` replaces the test that had the wrong assumption. The tests that delay the deletion now start with a `_SUCCESS`, so that one is sent.
