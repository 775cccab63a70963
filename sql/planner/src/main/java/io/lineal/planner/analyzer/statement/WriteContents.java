package io.lineal.planner.analyzer.statement;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.settings.SqlSettings.PartitionOverwriteMode;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.SetOperations;
import io.lineal.planner.analyzer.query.SharedRelation;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.PartitionValues;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Derives which rows of a table a write replaces, and the rows that the table has afterwards. */
record WriteContents(QueryContext context) {
  /** Chooses the rows that INSERT OVERWRITE replaces. */
  TableTarget planOverwrite(
      Statement.Write statement, TableTarget target, PartitionOverwriteMode overwriteMode) {
    Map<String, SqlNode> constants = statement.partitionValues();
    List<Expression.@Nullable Literal> values = evaluateClause(statement, target);
    // Spark's choice depends on its configuration and the table's format, and either can lose rows.
    if (overwriteMode == PartitionOverwriteMode.AUTO
        && statement.partitionFields() != null
        && constants.size() < statement.partitionFields().size()) {
      throw SqlErrors.createInvalid(
          statement.table(),
          "A PARTITION column without a constant needs an overwrite mode. Add 'SET spark.sql.sources.partitionOverwriteMode = dynamic;' to replace only the partitions that get rows, or 'static', Spark's default, to replace all that match the clause");
    }
    boolean replacesWrittenPartitions =
        overwriteMode == PartitionOverwriteMode.DYNAMIC
            || (overwriteMode.isDynamic() && !target.layout().partitionFields().isEmpty());
    boolean replacesAllRows = !replacesWrittenPartitions && constants.isEmpty();
    return target
        .withMode(
            replacesAllRows ? WriteMode.OVERWRITE : WriteMode.OVERWRITE_PARTITIONS,
            target.readByJob())
        .withClearedPartitions(
            replacesAllRows || replacesWrittenPartitions ? List.of() : List.of(values));
  }

  /** Returns the constant that PARTITION gives each partition field, or null. */
  List<Expression.@Nullable Literal> evaluateClause(Statement.Write statement, TableTarget target) {
    Map<String, SqlNode> constants = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    constants.putAll(statement.partitionValues());
    List<Expression.@Nullable Literal> values = new ArrayList<>();
    for (PartitionField field : target.layout().partitionFields()) {
      SqlNode node = field.isColumn() ? constants.get(field.getSourcePath()) : null;
      values.add(
          node == null
              ? null
              : evaluatePartitionValue(
                  new Field(field.getSourcePath(), target.layout().getValueType(field)), node));
    }
    return values;
  }

  /** Returns true only if no partition matches both results of {@link #evaluateClause}. */
  static boolean areDisjoint(
      List<Expression.@Nullable Literal> first, List<Expression.@Nullable Literal> second) {
    return IntStream.range(0, first.size())
        .anyMatch(i -> areDifferent(first.get(i), second.get(i)));
  }

  /** Two decimals can have one value in different scales. */
  private static boolean areDifferent(
      Expression.@Nullable Literal first, Expression.@Nullable Literal second) {
    return first != null
        && second != null
        && first.type().kind() != TypeKind.DECIMAL
        && !Objects.deepEquals(JavaValues.getValue(first), JavaValues.getValue(second));
  }

  private Expression.Literal evaluatePartitionValue(Field column, SqlNode node) {
    Expression constant = ExpressionAnalyzer.analyzeConstant(context, node, "PARTITION");
    if (context
            .factory()
            .simplifyExpression(InsertColumns.castPartitionValue(constant, column.type(), context))
        instanceof Expression.Literal value) {
      return value;
    }
    throw SqlErrors.createInvalid(
        node,
        "The value of partition column '%s' is not a constant of type %s"
            .formatted(column.name(), column.type()));
  }

  /** Returns what queries see after a write, or null if hidden partition values decide that. */
  @Nullable Relation findVisibleContent(
      @Nullable Relation content,
      SharedRelation rows,
      TableTarget target,
      Set<String> excludedNames) {
    return target.mode() == WriteMode.OVERWRITE_PARTITIONS
            && target.layout().partitionFields().stream()
                .flatMap(field -> field.source().stream().limit(1))
                .anyMatch(excludedNames::contains)
        ? null
        : applyWrite(content, rows, target, excludedNames);
  }

  static Relation hideColumns(Relation rows, Set<String> excludedNames) {
    return new Relation(
        rows.plan(),
        Lists.filter(rows.namedColumns(), column -> !excludedNames.contains(column.name())));
  }

  /**
   * Returns the rows that result from writing {@code rows} over {@code content}, which like the
   * result lacks the columns {@code excludedNames}.
   */
  Relation applyWrite(
      @Nullable Relation content,
      SharedRelation rows,
      TableTarget target,
      Set<String> excludedNames) {
    Relation written = hideColumns(rows.createRead(context.registry()), excludedNames);
    if (content == null || !target.mode().keepsRows()) {
      return written;
    }
    Relation kept = content;
    if (target.mode() == WriteMode.OVERWRITE_PARTITIONS) {
      Relation replacing = rows.createRead(context.registry());
      List<Expression> keys =
          PartitionValues.createValues(
              target.layout(),
              column ->
                  content
                      .getColumns()
                      .get(written.getNames().indexOf(target.schema().get(column).name())));
      List<Expression> notCleared =
          Lists.map(
              target.clearedPartitions(),
              values -> Expressions.createPredicate("not", matchPartition(keys, values)));
      List<Expression> conditions =
          matchPartitionValues(
              keys, PartitionValues.createValues(target.layout(), replacing.getColumns()::get));
      // Each row of a static overwrite is in a cleared partition, so that needs no join.
      kept =
          content.withPlan(
              notCleared.isEmpty()
                  ? new Join(JoinKind.ANTI, content.plan(), replacing.plan(), conditions)
                  : Plans.addFilter(content.plan(), notCleared));
    }
    return SetOperations.createUnion(List.of(kept, written), context);
  }

  private Expression matchPartition(
      List<Expression> keys, List<Expression.@Nullable Literal> values) {
    List<Integer> indexes =
        IntStream.range(0, values.size()).filter(i -> values.get(i) != null).boxed().toList();
    return Expressions.combineConjuncts(
        matchPartitionValues(
            Lists.select(keys, indexes),
            Lists.map(indexes, i -> Objects.requireNonNull(values.get(i)))));
  }

  private List<Expression> matchPartitionValues(
      List<? extends Expression> left, List<? extends Expression> right) {
    return Expressions.matchNullSafely(
        Lists.map(left, this::createPartitionKey), Lists.map(right, this::createPartitionKey));
  }

  /** -0.0 equals 0.0 in SQL, but is another partition in Iceberg. Their text is lossless. */
  private Expression createPartitionKey(Expression value) {
    return value.type().isFloatingPoint()
        ? context.factory().createCast(value, DataType.STRING)
        : value;
  }
}
