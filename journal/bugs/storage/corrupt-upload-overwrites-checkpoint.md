# A corrupt copy overwrote a good checkpoint

Script: `stress-11-corrupt-upload-overwrites-good-checkpoint`. Found by a model that reviewed the design, and reproduced by one that ran stress tests.

- **Symptom.** Two holders drained, and the upload of the corrupt one replaced the accepted objects. The stage rolled back.
- **Cause.** The file was verified after its upload.
- **Fix.** The worker takes a checksum of each part, verifies the file, and uploads a part only if it still has that checksum. A verification before the upload alone would miss damage during it.
- **Cost.** A CRC32C of each part, and a third read of a segment above 32 MiB. Not timed.
- **Test.** `ShuffleFailureTest.keepsACheckpointWhenACorruptCopyIsUploadedAgain`.
