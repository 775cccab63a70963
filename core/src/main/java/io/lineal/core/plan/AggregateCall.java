package io.lineal.core.plan;

import io.lineal.core.error.ErrorSite;
import io.lineal.core.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate function over input columns. The planner rewrites DISTINCT aggregates.
 *
 * @param arguments the argument columns; in FINAL mode, the intermediate state columns
 * @param argumentTypes the types of the original arguments, in every mode
 * @param filterColumn a BOOLEAN column that selects the rows, or null; null in FINAL mode
 */
public record AggregateCall(
    String function,
    List<Integer> arguments,
    List<DataType> argumentTypes,
    @Nullable Integer filterColumn,
    DataType type,
    ErrorSite site) {
  public AggregateCall(
      String function,
      List<Integer> arguments,
      List<DataType> argumentTypes,
      @Nullable Integer filterColumn,
      DataType type) {
    this(function, arguments, argumentTypes, filterColumn, type, ErrorSite.NONE);
  }
}
