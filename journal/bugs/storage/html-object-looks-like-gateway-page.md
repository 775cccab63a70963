# An object of the type `text/html` looks like a gateway's page

Script: `recheck-144-html-content-type-is-unreadable`, found by a model that checked fixes.

- **Symptom.** On a store that sends no `x-amz-request-id`, such an input fails with `STORE_UNAVAILABLE`. Release `ac5a70b3` reads it.
- **Cause.** The reply has the same headers as a gateway's static page, which must not be read as an object's content.
- **Decision.** The reply is ambiguous, so the refusal stays and the script still exits with 1. The message now names the content type.
- **Test.** `S3ResponseTest.pageOfAGatewayIsNeitherAConfirmationNorAnObject` covers the refusal.
