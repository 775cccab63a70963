package io.lineal.planner.analyzer;

import io.lineal.core.table.Catalog;
import io.lineal.core.table.FileFormat;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;

/**
 * Refuses a set operation that would match a JSON table's fields by position with another table's
 * fields of the same names in another order. The order of JSON keys has no meaning, and the script
 * does not show it.
 */
record JsonFieldOrder(List<Catalog.Table> tables, SqlNode operation) {
  void checkOperands(Relation left, Relation right) {
    checkNames(left.getNames(), right.getNames());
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
    // Other columns, such as a literal that only the first operand names, do not hide the swap.
    boolean movesName =
        left.stream()
            .anyMatch(name -> right.contains(name) && right.indexOf(name) != left.indexOf(name));
    if (movesName && (hasJsonOrder(left, right) || hasJsonOrder(right, left))) {
      throw SqlErrors.createInvalid(
          operation,
          "The fields %s would be matched by position with %s, because a JSON table has its keys in another order; list the fields in one order, or declare the option schema"
              .formatted(leftNames, rightNames));
    }
  }

  /** Returns whether {@code names} has a JSON table's order, and {@code others} another table's. */
  private boolean hasJsonOrder(List<String> names, List<String> others) {
    List<List<String>> otherOrders = Lists.flatMap(tables, table -> findOrders(table, others));
    return tables.stream()
        .filter(
            table ->
                findOrders(table, names).stream()
                    .anyMatch(
                        order ->
                            otherOrders.stream().anyMatch(other -> isPermutation(order, other))))
        .map(table -> table.planScan(List.of(), Expressions.FALSE))
        .anyMatch(
            scan ->
                scan.format() == FileFormat.JSON_LINES && !scan.options().containsKey("schema"));
  }

  /**
   * Returns the name lists of the table's schema and structs that are sublists of {@code names}.
   */
  private static List<List<String>> findOrders(Catalog.Table table, List<String> names) {
    return streamOrders(table.getSchema())
        .filter(order -> Collections.indexOfSubList(names, order) >= 0)
        .toList();
  }

  private static Stream<List<String>> streamOrders(List<Field> fields) {
    return Stream.concat(
        Stream.of(toLowerCase(Lists.map(fields, Field::name))),
        fields.stream().flatMap(field -> streamOrders(field.type().children())));
  }

  private static boolean isPermutation(List<String> left, List<String> right) {
    return !left.equals(right) && Set.copyOf(left).equals(Set.copyOf(right));
  }

  private static List<String> toLowerCase(List<String> names) {
    return Lists.map(names, name -> name.toLowerCase(Locale.ROOT));
  }
}
