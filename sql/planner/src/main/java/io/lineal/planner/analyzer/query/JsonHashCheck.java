package io.lineal.planner.analyzer.query;

import com.google.common.collect.Comparators;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.table.Catalog;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer.NamedValue;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;

/**
 * Refuses a hash that depends on the order of a JSON table's keys, because equal records of another
 * day's files would get another hash. Keys in the order of their names give Spark's value.
 */
public final class JsonHashCheck {
  private static final Set<String> HASH_FUNCTIONS =
      Set.of("hash", "xxhash64", "md5", "sha1", "sha2", "crc32");
  private static final Set<String> FORMATTING_FUNCTIONS = Set.of("to_json", "cast", "try_cast");
  private static final Set<String> PARSING_FUNCTIONS =
      Set.of("get_json_object", "json_tuple", "from_json");

  private final Map<ColumnReference, Catalog.Table> tablesByColumn = new HashMap<>();
  private final Set<ColumnReference> listedColumns = new HashSet<>();
  private final Set<ColumnReference> insertedColumns = new HashSet<>();
  private final Map<Expression, List<NamedValue>> starValuesByCall = new HashMap<>();

  void addScan(Catalog.Table table, List<ColumnReference> columns) {
    columns.forEach(column -> tablesByColumn.put(column, table));
  }

  /** Records a select item whose position the script shows. */
  void addListedColumn(ColumnReference column) {
    listedColumns.add(column);
  }

  /** Records the columns of an INSERT, which have the order and the types of its table. */
  public void addInsertedColumns(List<ColumnReference> columns) {
    insertedColumns.addAll(columns);
    listedColumns.addAll(columns);
    columns.forEach(tablesByColumn::remove);
  }

  /** Records the arguments of {@code call} that stars have expanded to. */
  void addStarValues(Expression call, List<NamedValue> values) {
    if (values.size() > 1) {
      starValuesByCall.put(call, values);
    }
  }

  void checkCall(Expression value, ColumnRegistry registry, SqlNode node) {
    if (value instanceof Call call
        && HASH_FUNCTIONS.contains(call.function())
        && dependsOnKeyOrder(call, registry)) {
      throw SqlErrors.createInvalid(
          node,
          "The result of %s depends on the order of a JSON table's keys; list the fields, or declare the option schema"
              .formatted(call.function()));
    }
  }

  private boolean dependsOnKeyOrder(Call hash, ColumnRegistry registry) {
    Set<Expression> visited = new HashSet<>();
    Deque<Expression> pending = new ArrayDeque<>(Lists.append(hash.arguments(), hash));
    while (!pending.isEmpty()) {
      Expression value = pending.remove();
      if (!visited.add(value)) {
        continue;
      }
      if (expandsUnsortedKeys(value, registry, pending) || readsUnsortedStruct(value)) {
        return true;
      }
      pending.addAll(
          Lists.filter(listSources(value, registry), source -> showsFieldOrder(value, source)));
    }
    return false;
  }

  /** A lambda's parameter has no lineage, so its type identifies the columns. */
  private boolean readsUnsortedStruct(Expression value) {
    if (!hasUnsortedStruct(value.type())) {
      return false;
    }
    Stream<? extends Expression> columns =
        Lambdas.isParameter(value)
            ? tablesByColumn.keySet().stream()
                .filter(column -> containsType(column.type(), value.type()))
            : Stream.of(value);
    return columns
        .map(tablesByColumn::get)
        .anyMatch(table -> table != null && JsonFieldOrder.isInferredFromJson(table));
  }

  private static boolean containsType(DataType type, DataType part) {
    return type.equals(part)
        || type.children().stream().anyMatch(field -> containsType(field.type(), part));
  }

  private List<? extends Expression> listSources(Expression value, ColumnRegistry registry) {
    if (value instanceof ColumnReference column) {
      return insertedColumns.contains(column) ? List.of() : registry.getSources(column);
    }
    if (value instanceof Call call && PARSING_FUNCTIONS.contains(call.function())) {
      return List.of();
    }
    List<Expression> arguments = Expressions.getArguments(value);
    return Expressions.isCall(value, "transform")
        ? List.of(Lambdas.getBody(arguments.getLast()))
        : arguments;
  }

  /** Returns whether the order of the fields in {@code source} can change {@code value}. */
  private static boolean showsFieldOrder(Expression value, Expression source) {
    if (isText(value.type())) {
      return isText(source.type())
          || (value instanceof Call call && FORMATTING_FUNCTIONS.contains(call.function()));
    }
    return hasUnsortedStruct(value.type());
  }

  /** Also adds to {@code pending} the structs whose unsorted fields {@code call} expands. */
  private boolean expandsUnsortedKeys(
      Expression call, ColumnRegistry registry, Deque<Expression> pending) {
    Map<Catalog.Table, List<String>> namesByTable = new HashMap<>();
    Map<Expression, List<String>> namesByStruct = new HashMap<>();
    for (NamedValue value : starValuesByCall.getOrDefault(call, List.of())) {
      Expression origin = findOrigin(value.expression(), registry);
      Catalog.Table table = tablesByColumn.get(origin);
      if (table != null) {
        namesByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(value.name());
      } else if (origin instanceof Call field && field.function().equals("get_field")) {
        namesByStruct
            .computeIfAbsent(field.arguments().getFirst(), _ -> new ArrayList<>())
            .add(value.name());
      }
    }
    namesByTable.values().removeIf(JsonHashCheck::isSorted);
    namesByStruct.values().removeIf(JsonHashCheck::isSorted);
    pending.addAll(namesByStruct.keySet());
    return namesByTable.entrySet().stream()
        .anyMatch(entry -> areUnsortedKeys(entry.getKey(), entry.getValue()));
  }

  /** Follows a column through the stars of subqueries and views. */
  private Expression findOrigin(Expression value, ColumnRegistry registry) {
    Expression origin = value;
    while (origin instanceof ColumnReference column
        && !listedColumns.contains(column)
        && !registry.getSources(column).isEmpty()) {
      origin = registry.getSources(column).getFirst();
    }
    return origin;
  }

  /** Partition columns come from directories, and are not among the keys. */
  private static boolean areUnsortedKeys(Catalog.Table table, List<String> names) {
    if (!JsonFieldOrder.isInferredFromJson(table)) {
      return false;
    }
    List<String> keys = new ArrayList<>(names);
    table
        .planScan(List.of(), Expressions.TRUE)
        .getFileList()
        .streamFiles()
        .findFirst()
        .ifPresent(file -> keys.removeAll(file.partitionValues().keySet()));
    return !isSorted(keys);
  }

  private static boolean hasUnsortedStruct(DataType type) {
    return (type.kind() == TypeKind.STRUCT && !isSorted(Lists.map(type.children(), Field::name)))
        || type.children().stream().anyMatch(field -> hasUnsortedStruct(field.type()));
  }

  /** A self-join repeats the names. */
  private static boolean isSorted(List<String> names) {
    return Comparators.isInOrder(Lists.removeDuplicates(names), Comparator.<String>naturalOrder());
  }

  private static boolean isText(DataType type) {
    return type.kind() == TypeKind.STRING
        || type.kind() == TypeKind.BINARY
        || (type.kind() == TypeKind.ARRAY && isText(type.getElementType()));
  }
}
