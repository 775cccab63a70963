package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the columns that Spark declares not nullable. Only clients see this: execution treats every
 * column as nullable, and an expression that is not listed here is nullable.
 */
public final class Nullability {
  private static final Set<String> NEVER_NULL =
      splitNames(
          """
          is_null is_not_null <=> isnan array map named_struct hash xxhash64 rand randn uuid typeof
          monotonically_increasing_id current_date current_timestamp localtimestamp count count_if
          collect_list collect_set approx_count_distinct row_number rank dense_rank ntile
          percent_rank cume_dist stage_attempt_id""");

  private static final Set<String> NULL_ONLY_FOR_NULL =
      splitNames(
          """
          + - * negate abs = <> < <= > >= and or not in & | ^ ~ like ilike rlike contains startswith
          endswith concat upper lower length substring trim ltrim rtrim lpad rpad reverse repeat
          replace split md5 sha1 shiftleft shiftright array_distinct sort_array sequence transform
          filter array_repeat date_add date_sub datediff year month dayofmonth pow instr""");

  private final Namespace namespace;
  private final Map<SharedPlan, Set<ColumnReference>> sharedColumns = new HashMap<>();

  private Nullability(Namespace namespace) {
    this.namespace = namespace;
  }

  public static List<ColumnDescription> describeColumns(Relation relation, Namespace namespace) {
    Set<ColumnReference> required = new Nullability(namespace).findRequired(relation.plan());
    return Lists.map(
        relation.getVisibleColumns(),
        named ->
            new ColumnDescription(
                named.name(), named.column().type(), required.contains(named.column()), null));
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.split("\\s+"));
  }

  /** Returns a mutable set of the columns that are never NULL. It may have columns of inputs. */
  private Set<ColumnReference> findRequired(LogicalNode plan) {
    List<Set<ColumnReference>> inputs = Lists.map(plan.getInputs(), this::findRequired);
    Set<ColumnReference> required = inputs.isEmpty() ? new HashSet<>() : inputs.getFirst();
    switch (plan) {
      case LogicalNode.Range range -> required.add(range.column());
      case LogicalNode.Values values -> {
        addRequired(values.columns(), values.rows(), required);
        required.removeAll(namespace.getNullableValues());
      }
      case LogicalNode.SharedRead read -> {
        Set<ColumnReference> source = sharedColumns.get(read.source());
        if (source == null) {
          source = findRequired(read.source().getPlan());
          sharedColumns.put(read.source(), source);
        }
        required.addAll(
            Lists.select(
                read.columns(), Lists.findIndexes(read.sourceColumns(), source::contains)));
      }
      case LogicalNode.Project project -> {
        addRequired(project.getColumns(), List.of(project.getExpressions()), required);
        if (project.input() instanceof LogicalNode.Scan) {
          required.addAll(
              Lists.filter(
                  project.getColumns(), namespace.getCaches().getNotNullColumns()::contains));
        }
      }
      case LogicalNode.Expand expand ->
          addRequired(expand.columns(), expand.projections(), required);
      case LogicalNode.Union union -> {
        inputs.subList(1, inputs.size()).forEach(required::addAll);
        addRequired(union.columns(), union.inputColumns(), required);
      }
      case LogicalNode.Join join -> {
        if (join.kind() == JoinKind.INNER) {
          required.addAll(inputs.getLast());
        } else if (join.kind() == JoinKind.FULL) {
          required.clear();
        }
      }
      case LogicalNode.Aggregate aggregate ->
          aggregate.aggregations().stream()
              .filter(call -> NEVER_NULL.contains(call.signature().name()))
              .forEach(call -> required.add(call.column()));
      case LogicalNode.Window window ->
          window.functions().stream()
              .filter(call -> NEVER_NULL.contains(call.name()))
              .forEach(call -> required.add(call.column()));
      case LogicalNode.Explode explode when !explode.outer() -> required.add(explode.index());
      default -> {}
    }
    return required;
  }

  private static void addRequired(
      List<ColumnReference> columns,
      List<? extends List<? extends Expression>> rows,
      Set<ColumnReference> required) {
    for (int i = 0; i < columns.size(); i++) {
      int index = i;
      if (rows.stream().allMatch(row -> isRequired(row.get(index), required))) {
        required.add(columns.get(i));
      }
    }
  }

  private static boolean isRequired(Expression expression, Set<ColumnReference> required) {
    if (!(expression instanceof Call call)) {
      return expression instanceof Literal
          ? !Expressions.isNull(expression)
          : required.contains(expression);
    }
    List<Expression> arguments = call.arguments();
    Predicate<Expression> isRequired = argument -> isRequired(argument, required);
    return switch (call.function()) {
      case "coalesce", "greatest", "least" -> arguments.stream().anyMatch(isRequired);
      case "case", "if" ->
          IntStream.range(0, arguments.size())
              .filter(i -> i % 2 == 1 || i == arguments.size() - 1)
              .mapToObj(arguments::get)
              .allMatch(isRequired);
      case "concat_ws" -> isRequired.test(arguments.getFirst());
      case "cast" ->
          isRequired.test(arguments.getFirst())
              && !arguments.getFirst().type().equals(DataType.STRING);
      default ->
          NEVER_NULL.contains(call.function())
              || (NULL_ONLY_FOR_NULL.contains(call.function())
                  && arguments.stream().allMatch(isRequired));
    };
  }
}
