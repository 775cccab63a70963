# The largest timeouts and offsets failed

A lead of a model that tested the product, reproduced by another; there is no script.

- **Symptom.** `LinealClient.waitForJob` threw `ArithmeticException` for `ChronoUnit.FOREVER.getDuration()`. A result `offset` of 2^62 was refused by a message whose range includes it.
- **Cause.** `Duration.toMillis` overflows; the retry timeout used it too. `Exchange.getLongParameter` accepted only 18 digits.
- **Fix.** Saturating conversions, and a parser of the whole range. `LocalJobService` already saturates, in `Futures.awaitCompletion`.
- **Tests.** `LinealClientTest.acceptsTimeoutsThatOverflowMilliseconds`, `HttpApiTest.acceptsResultOffsetsUpToLongMaxValue`.
