package io.lineal.planner.analyzer;

import io.lineal.core.table.Catalog;
import io.lineal.core.table.FileFormat;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/**
 * Refuses a set operation that would match a JSON table's fields by position with another table's
 * fields of the same names in another order. The order of JSON keys has no meaning, and the script
 * does not show it.
 */
record JsonFieldOrder(List<Catalog.Table> tables, SqlNode operation) {
  /** Returns whether the text of {@code query} shows the order of its columns. */
  static boolean listsColumns(SqlNode query) {
    return query instanceof SqlSelect select
        && select.getSelectList().stream()
            .noneMatch(
                node ->
                    Syntax.unwrap(node) instanceof Syntax.SelectItem item
                        && item.expression() instanceof SqlIdentifier name
                        && name.isStar());
  }

  void checkOperands(Relation left, Relation right, boolean areColumnsListed) {
    if (!areColumnsListed) {
      checkNames(left.getNames(), right.getNames());
    }
    for (int i = 0; i < Math.min(left.getColumns().size(), right.getColumns().size()); i++) {
      checkTypes(left.getColumns().get(i).type(), right.getColumns().get(i).type());
    }
  }

  private void checkTypes(DataType left, DataType right) {
    checkNames(Lists.map(left.children(), Field::name), Lists.map(right.children(), Field::name));
    for (int i = 0; i < Math.min(left.children().size(), right.children().size()); i++) {
      checkTypes(left.children().get(i).type(), right.children().get(i).type());
    }
  }

  private void checkNames(List<String> leftNames, List<String> rightNames) {
    List<String> left = toLowerCase(leftNames);
    List<String> right = toLowerCase(rightNames);
    if (!haveSameOrder(left, right) && (hasJsonOrder(left, right) || hasJsonOrder(right, left))) {
      throw SqlErrors.createInvalid(
          operation,
          "The fields %s would be matched by position with %s, because a JSON table has its keys in another order; list the fields in one order, or declare the option schema"
              .formatted(leftNames, rightNames));
    }
  }

  /**
   * Returns whether two names have a JSON table's order in {@code names}, and the opposite order
   * both in {@code others} and in a table. Further names, added or omitted, make no difference.
   */
  private boolean hasJsonOrder(List<String> names, List<String> others) {
    List<List<String>> orders =
        tables.stream().flatMap(table -> streamOrders(table.getSchema())).toList();
    return tables.stream()
        .filter(
            table ->
                streamOrders(table.getSchema())
                    .anyMatch(
                        order ->
                            orders.stream()
                                .anyMatch(other -> hasSwappedPair(names, order, others, other))))
        .map(table -> table.planScan(List.of(), Expressions.FALSE))
        .anyMatch(
            scan ->
                scan.format() == FileFormat.JSON_LINES && !scan.options().containsKey("schema"));
  }

  /**
   * Returns whether two names have one order in the first two lists, and another in the last two.
   */
  private static boolean hasSwappedPair(
      List<String> names, List<String> order, List<String> others, List<String> otherOrder) {
    if (haveSameOrder(order, otherOrder)) {
      return false;
    }
    List<int[]> positions =
        names.stream()
            .map(
                name ->
                    new int[] {order.indexOf(name), others.indexOf(name), otherOrder.indexOf(name)})
            .filter(indexes -> Arrays.stream(indexes).allMatch(index -> index >= 0))
            .toList();
    for (int i = 0; i < positions.size(); i++) {
      int[] first = positions.get(i);
      for (int[] second : positions.subList(i + 1, positions.size())) {
        if (first[0] < second[0] && first[1] > second[1] && first[2] > second[2]) {
          return true;
        }
      }
    }
    return false;
  }

  private static Stream<List<String>> streamOrders(List<Field> fields) {
    return Stream.concat(
        Stream.of(toLowerCase(Lists.map(fields, Field::name))),
        fields.stream().flatMap(field -> streamOrders(field.type().children())));
  }

  /** Compares only the names that both lists have. */
  private static boolean haveSameOrder(List<String> left, List<String> right) {
    return Lists.filter(left, Set.copyOf(right)::contains)
        .equals(Lists.filter(right, Set.copyOf(left)::contains));
  }

  private static List<String> toLowerCase(List<String> names) {
    return Lists.map(names, name -> name.toLowerCase(Locale.ROOT));
  }
}
