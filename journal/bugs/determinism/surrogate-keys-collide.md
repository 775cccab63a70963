# Submission keys with unpaired surrogates collided

No script. Found by a model that tested the product.

- **Cause:** a key is stored under the digest of its UTF-8 form, in which an unpaired surrogate becomes `?`.
- **Fix:** such a key is refused with `INVALID_ARGUMENT`.
- **Test:** `HttpApiTest.refusesASubmissionKeyWithAnUnpairedSurrogate`.
