package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;

/** The steps of {@code DataFrame.na}. As in Spark, NaN counts as missing. */
final class FrameMissingValues {
  private FrameMissingValues() {}

  /**
   * Analyzes {@code fill_nulls(input)(column, ...)(value, ...)}. A single value fills those of the
   * columns, or of all columns, that have its kind of type. Otherwise each column has its value.
   */
  static FrameRows fillNulls(FrameStep step) {
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer = input.createAnalyzer("fillna", step.context());
    List<Expression> values = step.getConstants(2);
    Map<NamedColumn, Expression> valuesByColumn = new HashMap<>();
    if (values.size() == 1) {
      for (NamedColumn column : selectColumns(step, input)) {
        if (isSameKind(column.column().type(), values.getFirst().type())) {
          valuesByColumn.put(column, values.getFirst());
        }
      }
    } else {
      for (int i = 0; i < step.getItems(1).size(); i++) {
        valuesByColumn.put(
            getColumn(step, input, step.getExpression(1, i)), step.getConstant(2, i));
      }
    }
    return FrameProjections.mapColumns(
        step,
        input,
        named -> {
          Expression value = valuesByColumn.get(named);
          ColumnReference column = named.column();
          return value == null
              ? column
              : analyzer.createCall(
                  step.getNode(),
                  "coalesce",
                  replaceNan(column, analyzer, step),
                  analyzer.createCast(value, column.type(), step.getNode()));
        });
  }

  /** Analyzes {@code drop_nulls(input)(column, ...)(least count of present values)}. */
  static FrameRows dropRows(FrameStep step) {
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer =
        new FrameRows(input.relation()).createAnalyzer("dropna", step.context());
    List<Expression> values =
        step.getItems(1).isEmpty()
            ? List.copyOf(input.relation().getColumns())
            : Lists.map(step.syntax().getExpressions(1), analyzer::analyzeExpression);
    List<Expression> tests =
        Lists.map(
            values,
            value -> Expressions.createPredicate("is_not_null", replaceNan(value, analyzer, step)));
    long minCount = step.getItems(2).isEmpty() ? tests.size() : step.getCount(2, 0);
    Expression condition;
    if (minCount == tests.size()) {
      condition = Expressions.combineConjuncts(tests);
    } else if (minCount == 1) {
      condition = Expressions.combineDisjuncts(tests);
    } else {
      condition =
          analyzer.createCall(
              step.getNode(),
              ">=",
              countTrue(tests, analyzer, step),
              Expressions.createBigint(minCount));
    }
    analyzer.builder().addFilter(condition, step.getNode());
    return input.withPlan(analyzer.builder().getPlan());
  }

  /** Adds in a balanced tree, because the depth of an expression is limited. */
  private static Expression countTrue(
      List<Expression> tests, ExpressionAnalyzer analyzer, FrameStep step) {
    if (tests.size() <= 1) {
      return analyzer.createCast(
          tests.isEmpty() ? Expressions.FALSE : tests.getFirst(), DataType.BIGINT, step.getNode());
    }
    int middle = tests.size() / 2;
    return analyzer.createCall(
        step.getNode(),
        "+",
        countTrue(tests.subList(0, middle), analyzer, step),
        countTrue(tests.subList(middle, tests.size()), analyzer, step));
  }

  /** Analyzes {@code replace_values(input)(column, ...)(old value, ...)(new value, ...)}. */
  static FrameRows replaceValues(FrameStep step) {
    FrameRows input = step.readInput();
    ExpressionAnalyzer analyzer = input.createAnalyzer("replace", step.context());
    List<Expression> oldValues = step.getConstants(2);
    Set<NamedColumn> selected = Set.copyOf(selectColumns(step, input));
    SqlNode node = step.getNode();
    return FrameProjections.mapColumns(
        step,
        input,
        named -> {
          ColumnReference column = named.column();
          if (oldValues.isEmpty()
              || !selected.contains(named)
              || !isSameKind(column.type(), oldValues.getFirst().type())) {
            return column;
          }
          List<Expression> branches = new ArrayList<>();
          for (int i = 0; i < oldValues.size(); i++) {
            branches.add(analyzer.createCall(node, "=", column, oldValues.get(i)));
            branches.add(analyzer.createCast(step.getConstant(3, i), column.type(), node));
          }
          return analyzer.createCall(node, "case", Lists.append(branches, column));
        });
  }

  private static List<NamedColumn> selectColumns(FrameStep step, FrameRows input) {
    return step.getItems(1).isEmpty()
        ? input.getColumns()
        : Lists.map(step.syntax().getExpressions(1), name -> getColumn(step, input, name));
  }

  private static NamedColumn getColumn(FrameStep step, FrameRows input, SqlNode name) {
    Scope scope = step.context().createScope(input.relation());
    NamedColumn column = FrameProjections.findColumn(name, scope);
    if (column == null) {
      throw scope.createUnknownColumnError(
          step.context().source().getText(SqlErrors.getPosition(name)), name);
    }
    return column;
  }

  private static boolean isSameKind(DataType column, DataType value) {
    return value.isNumeric() ? column.isNumeric() : column.equals(value);
  }

  private static Expression replaceNan(
      Expression value, ExpressionAnalyzer analyzer, FrameStep step) {
    return value.type().isFloatingPoint()
        ? analyzer.createCall(step.getNode(), "nanvl", value, Expressions.createNull(value.type()))
        : value;
  }
}
