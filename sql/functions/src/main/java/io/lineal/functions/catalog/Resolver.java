package io.lineal.functions.catalog;

import io.lineal.core.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds an overload to the arguments of a call. */
public interface Resolver {
  /**
   * Returns null if the overload does not apply. Binding the cast arguments again must give the
   * same parameter types, because a worker selects the overload from the types in the plan.
   */
  @Nullable Binding bindArguments(List<Expression> arguments);
}
