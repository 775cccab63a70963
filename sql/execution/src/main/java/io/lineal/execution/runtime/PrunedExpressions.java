package io.lineal.execution.runtime;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Expressions over only the input columns that they reference.
 *
 * @param columns the referenced input columns, in rising order
 * @param expressions the expressions, whose references now index {@code columns}
 */
public record PrunedExpressions(List<Integer> columns, List<Expression> expressions) {
  public static PrunedExpressions pruneColumns(List<Expression> expressions) {
    Set<Integer> referenced = new TreeSet<>();
    expressions.forEach(expression -> collectColumns(expression, referenced));
    List<Integer> columns = List.copyOf(referenced);
    return new PrunedExpressions(columns, remapAll(expressions, columns));
  }

  private static void collectColumns(Expression expression, Set<Integer> columns) {
    if (expression instanceof Expression.ColumnReference reference) {
      columns.add(reference.index());
    } else if (expression instanceof Expression.Call call) {
      call.arguments().forEach(argument -> collectColumns(argument, columns));
    }
  }

  private static List<Expression> remapAll(List<Expression> expressions, List<Integer> columns) {
    return expressions.stream().map(expression -> remapColumns(expression, columns)).toList();
  }

  /** Replaces each referenced column by its position in {@code columns}. */
  public static Expression remapColumns(Expression expression, List<Integer> columns) {
    return switch (expression) {
      case Expression.ColumnReference(int index, DataType type) ->
          new Expression.ColumnReference(columns.indexOf(index), type);
      case Expression.Literal literal -> literal;
      case Expression.Call call -> call.withArguments(remapAll(call.arguments(), columns));
    };
  }
}
