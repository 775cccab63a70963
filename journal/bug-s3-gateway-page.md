# An S3 gateway's page left a gap in the log

Script: `record-9-s3-gateway-200-leaves-log-gap`, found by a model that checked a record of clients under faults.

**Symptom.** A gateway answered one PUT with its own page and HTTP 200. After a restart no coordinator could lead.

**Cause.** Any 2xx counted as stored.

**Fix.** `GatewayPageInterceptor` makes a PUT or GET without an ETag, and a listing without `IsTruncated`, transient failures.

**Test.** `S3ResponseTest.pageOfAGatewayIsNeitherAConfirmationNorAnObject`.
