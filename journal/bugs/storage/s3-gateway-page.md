# An S3 gateway's page left a gap in the log

Script: `record-9-s3-gateway-200-leaves-log-gap`, found by a model that checked a record of clients under faults.

**Symptom.** A gateway answered one PUT with its own page and HTTP 200. After a restart no coordinator could lead.

**Cause.** Any 2xx counted as stored.

**Fix.** `GatewayPageInterceptor` makes a PUT or GET without an ETag, and a listing without `IsTruncated`, transient failures.

`core-6-gateway-page-with-etag-confirms-put`, from a model that tested the core, showed that a static page has an ETag, and lost a submission key with it.
A reply without `x-amz-request-id` now also counts as a page if it answers a PUT with a body, or a read with `text/html`. Requiring that header would exclude stores that send none.

In its `core-7-gateway-404-gives-two-leaders`, a gateway's 404 hid a snapshot, and a standby led at a truncated number. Such a 404 is now confirmed by a GET,
and a standby that has listed later entries never leads (`FencedLogTest.standbyThatHasListedLaterEntries*`).

**Test.** `S3ResponseTest.pageOfAGatewayIsNeitherAConfirmationNorAnObject`.
