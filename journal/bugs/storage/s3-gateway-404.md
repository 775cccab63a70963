# An S3 gateway's 404 counted as a missing object

No script: a model found it by reading, and a test with a mock server reproduced it.

- **Symptom.** One 404 page failed a ranged read with `INPUT_CHANGED`, and a whole read with `INVALID_ARGUMENT`. A HEAD request reported an existing object as missing, and a PUT with `If-Match` as changed.
- **Cause.** The status alone decided.
- **Fix.** A 404 without an S3 error code is transient, also for a shard marker. A reply to HEAD has no body, so one without `x-amz-request-id` is confirmed with a GET.
- **Cost.** A store that omits that header gets a second request for each missing object. An endpoint that is no S3 server fails with `STORE_UNAVAILABLE` after 40 s, instead of at once.
- **Test.** `S3ResponseTest.notFoundOfAGatewayIsNotAMissingObject`.

A model that tested the core noted three more replies, which `S3ResponseTest` reproduces and which are now retried. A 302 gave `INVALID_ARGUMENT`, and a 200 to HEAD without `Last-Modified` a `NullPointerException`
(`emptyReplyOfAGatewayToAHeadRequestIsRetried`). An HTML page confirmed a deletion (`pageOfAGatewayDoesNotConfirmADeletion`).
