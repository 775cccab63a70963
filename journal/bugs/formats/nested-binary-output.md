# CSV and table output lost the bytes of nested `BINARY` values

A lead of a model that tested the product, reproduced by another; there is no script.

- **Symptom.** `array(X'ff00')` printed U+FFFD and a zero byte, while `X'ff00'` printed `ff00`.
- **Cause.** `ResultPrinter` formatted nested values as a cast does, and decoded the result as UTF-8.
- **Fix.** It prints hexadecimal digits at any depth. Casts are unchanged.
- **Test.** `CommandLineTest.printsNestedBinaryAsHex`.
