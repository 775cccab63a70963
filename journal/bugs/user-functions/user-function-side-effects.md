# A user function's interrupt flag or date fails the job with a wrong cause

Scripts: `leads-7-interrupt-flag-stalls-job`, `leads-12-max-date-gives-internal`. Found by a model that followed leads from reading the code.

- **Interrupt flag.** A method that left it set closed the batch's next file channel. That counted as `DISK_FULL`, and was retried until `NO_PROGRESS`.
  `UserMethod` now clears the flag after each call. Cancellation does not use interrupts, so nothing is lost.
- **`LocalDate.MAX`.** The epoch day was stored unchecked, and failed later with `INTERNAL`. It is now `ARITHMETIC_OVERFLOW` with the function's name, also inside a list.
- **Cost.** One flag test per call. **Test.** `UserFunctionTest`.
