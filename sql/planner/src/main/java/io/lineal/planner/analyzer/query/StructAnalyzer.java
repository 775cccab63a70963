package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Analyzes {@code struct(...)} and row constructors, and names their fields. */
final class StructAnalyzer {
  private StructAnalyzer() {}

  static Expression analyzeStruct(
      SqlNode node, List<SqlNode> arguments, ExpressionAnalyzer analyzer) {
    List<ExpressionAnalyzer.NamedValue> fields = new ArrayList<>();
    Namespace namespace = analyzer.context().namespace();
    boolean hasJsonOrder = false;
    for (int i = 0; i < arguments.size(); i++) {
      SqlNode argument = arguments.get(i);
      if (argument instanceof SqlIdentifier star && star.isStar()) {
        List<ExpressionAnalyzer.NamedValue> expanded = analyzer.expandStar(star, List.of());
        fields.addAll(expanded);
        hasJsonOrder |=
            JsonFieldOrder.followsKeyOrder(
                namespace, Lists.map(expanded, ExpressionAnalyzer.NamedValue::name));
      } else if (Syntax.unwrap(argument) instanceof Syntax.SelectItem item) {
        fields.add(
            new ExpressionAnalyzer.NamedValue(
                item.aliases().getFirst(), analyzer.analyzeExpression(item.expression())));
      } else {
        Expression value = analyzer.analyzeExpression(argument);
        String name =
            isQuoted(node, analyzer)
                    && isCollectionAccess(value)
                    && !ColumnPath.isFrameColumn(argument)
                ? "col" + (i + 1)
                : getFieldName(argument, i);
        fields.add(new ExpressionAnalyzer.NamedValue(name, value));
      }
    }
    Expression struct = analyzer.createStruct(node, fields);
    namespace
        .getJsonHashCheck()
        .addStarValues(struct, FunctionAnalyzer.expandStars(arguments, analyzer));
    if (hasJsonOrder) {
      namespace.getJsonOrderedStructs().add(struct);
    }
    return struct;
  }

  /**
   * Spark's parser names the fields of the keyword form by their text, so {@code struct(m['k'])}
   * has the field {@code k}. A quoted {@code `struct`} is the function that a DataFrame calls,
   * which sees resolved arguments and names only columns and struct fields.
   */
  private static boolean isQuoted(SqlNode call, ExpressionAnalyzer analyzer) {
    return analyzer.context().source().getText(SqlErrors.getPosition(call)).startsWith("`struct`");
  }

  private static boolean isCollectionAccess(Expression value) {
    return value instanceof Expression.Call call
        && (call.function().equals("get_item")
            || (call.function().equals("get_field")
                && call.arguments().getFirst().type().kind() == TypeKind.ARRAY));
  }

  static String getFieldName(SqlNode argument, int index) {
    return getFieldName(argument, "col" + (index + 1));
  }

  static String getFieldName(SqlNode argument, String defaultName) {
    return switch (argument) {
      case SqlIdentifier column -> column.names.getLast();
      case SqlCall access when access.getKind() == SqlKind.DOT ->
          getFieldName(access.operand(1), defaultName);
      case SqlCall access
          when access.getKind() == SqlKind.ITEM
              && Syntax.unwrap(access.operand(1)) instanceof Syntax.Constant(Literal key)
              && key.type().equals(DataType.STRING) ->
          String.valueOf(key.value());
      default -> defaultName;
    };
  }
}
