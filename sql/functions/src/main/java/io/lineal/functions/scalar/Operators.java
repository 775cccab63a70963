package io.lineal.functions.scalar;

import io.lineal.functions.catalog.FunctionFamily;

/** The operators and conditional forms, which nearly every job uses. */
public final class Operators {
  private Operators() {}

  public static FunctionFamily createFamily() {
    FunctionFamily family = new FunctionFamily("Operators and conditionals");
    ArithmeticOperators.defineFunctions(family);
    DateTimeOperators.defineFunctions(family);
    PredicateFunctions.defineFunctions(family);
    Conditionals.defineFunctions(family);
    return family;
  }
}
