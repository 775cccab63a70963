# A `SMALLINT` selected a user function's `long` overload

No script; a lead from a model that tested user functions, reproduced in a unit test.

- **Symptom.** With `f(int)` and `f(long)`, a `SMALLINT` argument called the latter, where Java calls the former. Methods that hash their argument then give other values.
- **Cause.** All widening casts have one cost, and the first overload won. `BIGINT` sorts before `INT`.
- **Fix.** Among equal costs, an overload wins if it differs only by narrower integers that hold the arguments, also in arrays.
  Sorting the overloads by width was rejected: the string `'5000000000'` would then select `int` and fail.
- **Decimals.** A model that tested the connectors showed that `f(sum(amount))` selected `double` beside `BigDecimal`, and lost digits (`connector-2-decimal-argument-selects-double-overload`):
  a type with over 20 integer digits counted as narrowing. A decimal now always prefers a decimal. A fraction also selected `long` beside `BigDecimal` or `float`, and no longer does.
- **Cost.** Such calls change their method. A fraction is then rounded to 18 digits, as without the second overload.
- **Tests.** `UserFunctionTest.widensAnIntegerToTheNarrowestOverload`, `selectsAnOverloadThatKeepsTheDigits`.
- **A regression,** found by a model that checked the fix (`recheck-262`): a value with over 20 integer digits overflowed in the cast to `DECIMAL(38,18)`. Such an argument now keeps its type, and the Java value gets the scale 18, so a call that worked receives the same object. Passing the argument's own scale was rejected, because `toString` and `equals` would change. Test: `passesADecimalWithOver20IntegerDigits`.
