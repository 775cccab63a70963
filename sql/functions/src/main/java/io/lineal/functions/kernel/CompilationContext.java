package io.lineal.functions.kernel;

import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.SharedNode;
import java.util.function.Supplier;

/** The services of the expression compiler to a function that builds its own nodes. */
public interface CompilationContext {
  /** Returns whether the call and its arguments may be evaluated repeatedly. */
  boolean isDeterministic();

  /** Returns whether the call is part of an argument of CASE, IF or COALESCE. */
  boolean isInConditional();

  int allocateSlot();

  /**
   * Returns a node that all calls with an equal key share, so it is evaluated once per frame. A
   * call with a volatile argument shares it with no other call.
   */
  SharedNode shareNode(Object key, Supplier<Node> nodeFactory);
}
