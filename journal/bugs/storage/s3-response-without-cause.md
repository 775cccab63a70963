# An S3 response that ended in its headers, and an expired token on HEAD

No script. Leads of models that read the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A connection that closed after `Content-Length: 12` of `1234` gave the size 12, and one that closed earlier a `NullPointerException` | HttpCore takes the end of the stream for the end of the headers | `CompleteHeadParser` throws, and the request is retried |
| `ExpiredToken` on HEAD was `INVALID_ARGUMENT` | The response has status 400 and no body | A GET of one byte fetches the error code |

**Cost.** One request after a refused HEAD.

**Test.** `S3ResponseTest`.
