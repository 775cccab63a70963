# A gateway's reply to a range read failed the job

Script: `recheck-165-gateway-reply-reported-as-changed-input`, found by a model that checked fixes. Release `ac5a70b3` has the bug too.

- **Symptom.** A static page or a 412 gave `INPUT_CHANGED` for an unchanged input, and a 307 gave `INVALID_ARGUMENT`.
- **Cause.** The read believed a length or status without any sign that the store had sent it.
- **Fix.** A 307, 412 or 416 without an S3 error code is retried, as is a reply of another length that has neither a range nor a request id.
- **Test.** `S3ResponseTest.replyOfAGatewayToARangeReadIsNoChangeOfTheObject`.

## A 206 with another range

No script: a model that checked fixes had the lead, and a scripted server reproduced it.

- **Symptom.** A 206 with fewer or more bytes gave `INPUT_CHANGED`. One of the right length from another offset was used as the data.
- **Cause.** Only `Content-Length` was compared.
- **Fix.** The object is too short only if the reply states such a size. Any other range is retried, so a gateway that always shortens replies gives `STORE_UNAVAILABLE`.
- **Test.** `S3ResponseTest.replyWithAnotherRangeIsRetried`.
