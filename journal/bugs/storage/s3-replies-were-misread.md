# Two replies of S3 were misread

Scripts: `specs-9`, `specs-10`, and two leads. Found by a model tester.

- **Symptom.** An error in a 200 reply failed an export after it had deleted the previous one. An empty first page made a directory an empty file.
- **Cause.** Failures were classified by status, and a caller took a first page for the whole listing.
- **Fix.** Any error with status 200 is transient, and only the last page of `listPage` can be empty. From reading the code: `TokenRefreshRequired` renews credentials, and `InvalidPart` repeats a publication.
- **Cost.** None.
- **Test.** `S3ResponseTest`, `HostedStoreTest`, `S3StoreTest.emptyPageBeforeFurtherKeysIsSkipped`.
