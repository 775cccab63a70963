package io.lineal.functions.kernel;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.function.Function;

/** Runs the Python calls in the expressions of one batch. */
public interface PythonEvaluator {
  /** The planner compiles calls, but never evaluates a user function. */
  PythonEvaluator NONE =
      (function, _) ->
          _ -> {
            throw new LinealException(
                ErrorCode.SQL_INVALID,
                "The Python function '%s' cannot be used as a constant".formatted(function.name()));
          };

  /** Returns what maps a page of arguments to the results of one call. */
  Function<Page, Column> bindFunction(PythonFunction function, List<DataType> argumentTypes);
}
