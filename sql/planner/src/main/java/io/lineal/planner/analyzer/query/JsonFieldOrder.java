package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileFormat;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;

/**
 * Refuses a set operation, comparison or cast that would match a JSON table's fields by position
 * with fields of the same names in another order. The order of JSON keys has no meaning, and the
 * script does not show it.
 */
record JsonFieldOrder(Namespace namespace, SqlNode operation) {
  private record Operand(List<String> names, List<DataType> types, boolean listsColumns) {}

  private static final Set<String> COMPARING_FUNCTIONS =
      Set.of(
          "=",
          "==",
          "<>",
          "!=",
          "<",
          "<=",
          ">",
          ">=",
          "<=>",
          "equal_null",
          "in",
          "between",
          "nullif",
          "array_contains",
          "array_position",
          "array_remove",
          "array_except",
          "array_intersect",
          "array_union",
          "arrays_overlap");
  private static final Set<String> MAP_LOOKUPS =
      Set.of("get_item", "element_at", "try_element_at", "map_contains_key");

  /** Returns whether the text of {@code query} shows the order of its columns. */
  private static boolean listsColumns(SqlNode query) {
    return query instanceof SqlSelect select
        && select.getSelectList().stream()
            .noneMatch(
                node ->
                    Syntax.unwrap(node) instanceof Syntax.SelectItem item && expandsFields(item));
  }

  private static boolean expandsFields(Syntax.SelectItem item) {
    return (item.expression() instanceof SqlIdentifier name && name.isStar())
        || (Syntax.unwrap(item.expression()) instanceof Syntax.FunctionCall call
            && Set.of("inline", "inline_outer").contains(call.name())
            && item.aliases().isEmpty());
  }

  /** Checks each pair of operands of a set operation; {@code queries} is their syntax. */
  void checkOperands(List<Relation> operands, List<SqlNode> queries) {
    boolean areAllListed = queries.stream().allMatch(JsonFieldOrder::listsColumns);
    // A union may have thousands of operands, but few distinct schemas.
    List<Operand> distinct =
        IntStream.range(0, operands.size())
            .mapToObj(
                i ->
                    new Operand(
                        areAllListed ? List.of() : operands.get(i).getNames(),
                        Lists.map(operands.get(i).getColumns(), Expression::type),
                        listsColumns(queries.get(i))))
            .distinct()
            .toList();
    for (int i = 1; i < distinct.size(); i++) {
      for (Operand earlier : distinct.subList(0, i)) {
        checkPair(earlier, distinct.get(i));
      }
    }
  }

  /** Checks the columns {@code values} of an IN against those that its subquery expands. */
  void checkInSubquery(List<SqlNode> values, SqlNode query, Relation relation) {
    if (!listsColumns(query)) {
      checkNames(
          IntStream.range(0, values.size())
              .mapToObj(i -> StructAnalyzer.getFieldName(values.get(i), i))
              .toList(),
          relation.getNames());
    }
  }

  private void checkPair(Operand left, Operand right) {
    if (!left.listsColumns() || !right.listsColumns()) {
      checkNames(left.names(), right.names());
    }
    for (int i = 0; i < Math.min(left.types().size(), right.types().size()); i++) {
      checkTypes(left.types().get(i), right.types().get(i));
    }
  }

  /** Refuses a call that would compare an input's struct with fields in another order. */
  void checkCall(String function, List<Expression> arguments) {
    if (MAP_LOOKUPS.contains(function)
        && arguments.size() == 2
        && arguments.getFirst().type().kind() == TypeKind.MAP) {
      DataType keyType = arguments.getFirst().type().getKeyType();
      checkConversion(arguments.getLast(), keyType);
      if (swapsFields(namespace, keyType, arguments.getLast().type())) {
        throw createError(keyType, arguments.getLast().type());
      }
    }
    if (!COMPARING_FUNCTIONS.contains(function.toLowerCase(Locale.ROOT))) {
      return;
    }
    for (Expression other : arguments.stream().skip(1).toList()) {
      checkConversion(arguments.getFirst(), other.type());
      checkConversion(other, arguments.getFirst().type());
    }
  }

  /**
   * Refuses to match an input's struct with {@code target} if it has the names in another order.
   */
  void checkConversion(Expression value, DataType target) {
    List<Expression> arguments = Expressions.getArguments(value);
    if (target.kind() == TypeKind.ARRAY) {
      checkConversion(value, target.getElementType());
    } else if (Expressions.isCall(value, "array")) {
      arguments.forEach(element -> checkConversion(element, target));
    } else if (Expressions.isCall(value, "named_struct")
        && !namespace.getJsonOrderedStructs().contains(value)) {
      // The script shows the order of a struct that it builds, but not the order inside its fields.
      for (int i = 0; i < Math.min(arguments.size() / 2, target.children().size()); i++) {
        checkConversion(arguments.get(2 * i + 1), target.children().get(i).type());
      }
    } else if (swapsFields(namespace, value.type(), target)) {
      throw createError(value.type(), target);
    }
  }

  /**
   * Returns whether {@code source} has a JSON table's struct whose names {@code target} reorders.
   */
  static boolean swapsFields(Namespace namespace, DataType source, DataType target) {
    if (source.kind() == TypeKind.ARRAY) {
      return swapsFields(namespace, source.getElementType(), target);
    }
    if (target.kind() == TypeKind.ARRAY) {
      return swapsFields(namespace, source, target.getElementType());
    }
    List<String> names = toLowerCase(Lists.map(source.children(), Field::name));
    return (!haveSameOrder(names, toLowerCase(Lists.map(target.children(), Field::name)))
            && isJsonStruct(namespace, names))
        || IntStream.range(0, Math.min(names.size(), target.children().size()))
            .anyMatch(
                i ->
                    swapsFields(
                        namespace,
                        source.children().get(i).type(),
                        target.children().get(i).type()));
  }

  private static boolean isJsonStruct(Namespace namespace, List<String> names) {
    return namespace.getJsonOrderedStructs().stream()
            .map(struct -> toLowerCase(Lists.map(struct.type().children(), Field::name)))
            .anyMatch(names::equals)
        || namespace.getPinnedTables().stream()
            .filter(table -> streamOrders(table.getSchema()).skip(1).anyMatch(names::equals))
            .anyMatch(JsonFieldOrder::isInferredFromJson);
  }

  /** Returns whether a JSON object has at least two of {@code expandedNames}, in their order. */
  static boolean followsKeyOrder(Namespace namespace, List<String> expandedNames) {
    List<String> names = toLowerCase(expandedNames);
    Set<String> nameSet = Set.copyOf(names);
    return namespace.getPinnedTables().stream()
        .filter(
            table ->
                streamOrders(table.getSchema())
                    .map(order -> Lists.filter(order, nameSet::contains))
                    .anyMatch(order -> order.size() > 1 && haveSameOrder(order, names)))
        .anyMatch(JsonFieldOrder::isInferredFromJson);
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
      throw createError(leftNames, rightNames);
    }
  }

  private RuntimeException createError(Object left, Object right) {
    return SqlErrors.createInvalid(
        operation,
        "The fields %s would be matched by position with %s, because a JSON table has its keys in another order; list the fields in one order, or declare the option schema"
            .formatted(left, right));
  }

  /**
   * Returns whether two names have a JSON table's order in {@code names}, and the opposite order
   * both in {@code others} and in a table. Further names, added or omitted, make no difference.
   */
  private boolean hasJsonOrder(List<String> names, List<String> others) {
    List<Catalog.Table> tables = namespace.getPinnedTables();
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
        .anyMatch(JsonFieldOrder::isInferredFromJson);
  }

  static boolean isInferredFromJson(Catalog.Table table) {
    TableScan scan = table.planScan(List.of(), Expressions.FALSE);
    return scan.format() == FileFormat.JSON_LINES
        && !scan.options().containsKey("schema")
        && !"spark".equals(scan.options().get("infer_types"));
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
