# A `SMALLINT` selected a user function's `long` overload

No script; a lead from a model that tested user functions, reproduced in a unit test.

- **Symptom.** With `f(int)` and `f(long)`, a `SMALLINT` argument called the latter, where Java calls the former. Methods that hash their argument then give other values.
- **Cause.** All widening casts have one cost, and the first overload won. `BIGINT` sorts before `INT`.
- **Fix.** Among equal costs, an overload wins if it differs only by narrower integers that hold the arguments, also in arrays.
  Sorting the overloads by width was rejected: the string `'5000000000'` would then select `int` and fail.
- **Cost.** Such calls change their method. **Test.** `UserFunctionTest.widensAnIntegerToTheNarrowestOverload`.
