package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Applies the column list, BY NAME and the constants of the PARTITION clause of an INSERT. */
final class InsertColumns {
  private InsertColumns() {}

  /** Returns the query with the columns of {@code table} in order; an omitted column is NULL. */
  static Relation arrangeColumns(
      Statement.Write statement, Relation query, @Nullable Relation table, QueryContext context) {
    if (statement.usesParquet()) {
      return movePartitionColumns(
          query,
          PartitionField.listColumnNames(Objects.requireNonNull(statement.partitionFields())));
    }
    boolean named = statement.byName() || !statement.columns().isEmpty();
    if (!named && statement.partitionValues().isEmpty()) {
      return query;
    }
    SqlNode node = statement.table();
    Map<String, Expression> sources = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    statement
        .partitionValues()
        .forEach(
            (name, value) ->
                sources.put(name, ExpressionAnalyzer.analyzeConstant(context, value, "PARTITION")));
    List<String> queryNames =
        named || table == null
            ? statement.columns()
            : Lists.filter(table.getNames(), name -> !sources.containsKey(name));
    Relation renamed = query.withNames(queryNames, node);
    for (int i = 0; i < renamed.getColumns().size(); i++) {
      if (sources.put(renamed.getNames().get(i), renamed.getColumns().get(i)) != null) {
        throw SqlErrors.createInvalid(
            node, "Column '" + renamed.getNames().get(i) + "' is assigned twice");
      }
    }
    List<String> names =
        table != null
            ? table.getNames()
            : Lists.concat(renamed.getNames(), statement.partitionValues().keySet());
    List<Assignment> assignments = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      DataType type = table == null ? DataType.NULL : table.getColumns().get(i).type();
      Expression source =
          Objects.requireNonNullElse(sources.remove(name), Expressions.createNull(type));
      if (table != null
          && statement.partitionValues().keySet().stream().anyMatch(name::equalsIgnoreCase)) {
        source = castPartitionValue(source, type, context);
      }
      if (statement.byName() && !hasSameFieldNames(source.type(), type)) {
        throw SqlErrors.createInvalid(
            node,
            "BY NAME does not match nested fields: column '%s' has type %s, but the query gives %s; list the fields in the table's order"
                .formatted(name, type, source.type()));
      }
      if (named && hasMisplacedField(source.type(), type)) {
        throw SqlErrors.createInvalid(
            node,
            "Column '%s' has type %s, but the query gives %s, whose fields Spark matches by name or by position, depending on the table's format; list the fields in the table's order"
                .formatted(name, type, source.type()));
      }
      assignments.add(new Assignment(context.registry().createColumn(name, source), source));
    }
    if (!sources.isEmpty()) {
      throw SqlErrors.createInvalid(
          node, "The table has no column " + sources.keySet() + "; its columns are " + names);
    }
    Project project = new Project(query.plan(), assignments);
    return Relation.create(project, names, project.getColumns());
  }

  /** Spark casts the text of a partition's constant, so 2024 is a year, not a number of seconds. */
  static Expression castPartitionValue(Expression constant, DataType type, QueryContext context) {
    boolean isNumber = constant.type().isNumeric() && !constant.type().equals(type);
    return context
        .factory()
        .createCast(
            isNumber ? context.factory().createCast(constant, DataType.STRING) : constant, type);
  }

  /**
   * Returns whether a field of {@code source} has the name of another position of {@code target}.
   */
  private static boolean hasMisplacedField(DataType source, DataType target) {
    List<String> names = Lists.map(target.children(), Field::name);
    return IntStream.range(0, Math.min(source.children().size(), names.size()))
        .anyMatch(
            i -> {
              Field given = source.children().get(i);
              return (!given.name().equalsIgnoreCase(names.get(i))
                      && names.stream().anyMatch(given.name()::equalsIgnoreCase))
                  || hasMisplacedField(given.type(), target.children().get(i).type());
            });
  }

  /** Spark's Parquet tables have their partition columns last, in the order of PARTITIONED BY. */
  private static Relation movePartitionColumns(Relation query, List<String> partitionNames) {
    List<String> names = query.getNames();
    List<Integer> partitionIndexes =
        Lists.removeDuplicates(
            Lists.flatMap(
                partitionNames, name -> Lists.findIndexes(names, name::equalsIgnoreCase)));
    List<Integer> indexes = Lists.findIndexes(names, _ -> true);
    List<Integer> order =
        Lists.concat(Lists.filter(indexes, i -> !partitionIndexes.contains(i)), partitionIndexes);
    return Relation.create(
        query.plan(), Lists.select(names, order), Lists.select(query.getColumns(), order));
  }

  static boolean hasSameFieldNames(DataType source, DataType target) {
    return IntStream.range(0, Math.min(source.children().size(), target.children().size()))
        .allMatch(
            i -> {
              Field given = source.children().get(i);
              Field expected = target.children().get(i);
              return given.name().equalsIgnoreCase(expected.name())
                  && hasSameFieldNames(given.type(), expected.type());
            });
  }

  /** Refuses to omit a NOT NULL column, as Spark does even if the query has no rows. */
  static void checkOmittedColumns(
      Statement.Write statement, List<String> queryNames, TableTarget target) {
    if (!statement.byName() && statement.columns().isEmpty()) {
      return;
    }
    List<String> givenNames =
        Lists.concat(
            statement.byName() ? queryNames : statement.columns(),
            statement.partitionValues().keySet());
    for (Field column : target.schema()) {
      if (target.getDeclaration(column.name()).isNotNull()
          && givenNames.stream().noneMatch(column.name()::equalsIgnoreCase)) {
        throw SqlErrors.createInvalid(
            statement.table(),
            "Column '%s' is NOT NULL, so INSERT cannot omit it".formatted(column.name()));
      }
    }
  }

  /**
   * Refuses to match by position if the query's names show that it expects another order: two of
   * them belong to other positions, or a partition column is last, as in Spark's Parquet tables.
   */
  static void checkPositions(
      Statement.Write statement,
      List<String> queryNames,
      List<String> tableNames,
      List<String> partitionNames) {
    if (statement.byName() || !statement.columns().isEmpty()) {
      return;
    }
    List<String> targetNames =
        Lists.filter(
            tableNames,
            name ->
                statement.partitionValues().keySet().stream().noneMatch(name::equalsIgnoreCase));
    List<String> movedNames =
        Lists.concat(
            Lists.filter(targetNames, name -> !partitionNames.contains(name)),
            Lists.filter(partitionNames, targetNames::contains));
    int misplacedCount = 0;
    for (int i = 0; i < Math.min(queryNames.size(), targetNames.size()); i++) {
      String name = queryNames.get(i);
      List<Integer> namedIndexes = Lists.findIndexes(targetNames, name::equalsIgnoreCase);
      // A query may select a column twice, once at its own position.
      boolean isMisplaced =
          namedIndexes.stream()
              .anyMatch(j -> j >= queryNames.size() || !queryNames.get(j).equalsIgnoreCase(name));
      boolean isMovedPartition =
          partitionNames.contains(movedNames.get(i)) && name.equalsIgnoreCase(movedNames.get(i));
      if (isMisplaced && (++misplacedCount > 1 || isMovedPartition)) {
        throw SqlErrors.createInvalid(
            statement.table(),
            "The query's column '%s' would be stored in '%s'; select the columns in the order %s, use BY NAME, or state the order in a column list after the table's name"
                .formatted(name, targetNames.get(i), targetNames));
      }
    }
  }
}
