package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The names in the body of a lambda function.
 *
 * @param parameters those of this and the enclosing lambdas, by lower-case name
 * @param nextId the first id that none of those lambdas uses
 */
record LambdaScope(Map<String, Expression> parameters, int nextId, Clause.Aliases outer)
    implements Clause.Aliases {
  static LambdaScope getScope(Clause clause) {
    return clause.aliases() instanceof LambdaScope scope
        ? scope
        : new LambdaScope(Map.of(), 0, clause.aliases());
  }

  LambdaScope withParameter(String name, DataType type) {
    Map<String, Expression> extended = new HashMap<>(parameters);
    extended.put(name.toLowerCase(Locale.ROOT), Lambdas.createParameter(nextId, type));
    return new LambdaScope(extended, nextId + 1, outer);
  }

  @Nullable Expression findParameter(String name) {
    return parameters.get(name.toLowerCase(Locale.ROOT));
  }

  @Override
  public @Nullable Expression resolveName(
      String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node) {
    return outer.resolveName(name, inputColumn, node);
  }
}
