package io.lineal.connect.translation;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.StatCrosstab;
import org.apache.spark.connect.proto.Tail;
import org.apache.spark.connect.proto.Transpose;
import org.jspecify.annotations.Nullable;

/** Translates the relations whose plan depends on the data, which a job therefore reads first. */
record ReshapeTranslator(RelationTranslator relations) {
  /** Spark's defaults of {@code spark.sql.pivotMaxValues} and {@code transposeMaxValues}. */
  private static final int MAX_PIVOT_VALUE_COUNT = 10_000;

  private static final int MAX_TRANSPOSED_ROW_COUNT = 500;

  Step translatePivot(Aggregate aggregate) {
    ExpressionTranslator expressions = relations.getExpressions();
    String input = relations.addRelation(aggregate.getInput());
    List<String> values =
        Lists.map(aggregate.getPivot().getValuesList(), SqlLiterals::translateLiteral);
    String column = expressions.translateExpression(aggregate.getPivot().getCol());
    if (values.isEmpty()) {
      input =
          relations.addStep(
              new Step("repeatable", input).addList("'pivot without a list of values'", column));
      values = findValues(input, column);
    }
    return new Step("pivot", input)
        .addAll(expressions.translateItems(aggregate.getGroupingExpressionsList()))
        .addList(column)
        .addAll(values)
        .addAll(expressions.translateItems(aggregate.getAggregateExpressionsList()));
  }

  /** Returns the distinct values of {@code column} in ascending order, as constants. */
  private List<String> findValues(String input, String column) {
    String distinct =
        relations.addStep(
            new Step("aggregate", input).addList("'keys'").addList(column + " AS value"));
    String sorted = relations.addStep(new Step("sort", distinct).addList("ORDER BY value"));
    DataType type = relations.describeStep(sorted).getFirst().type();
    return Lists.map(
        collectLimited(
            sorted,
            MAX_PIVOT_VALUE_COUNT,
            "The pivot column has over %d distinct values; list the expected ones"),
        row -> SqlLiterals.formatValue(type, row.getFirst()));
  }

  private List<List<@Nullable Object>> collectLimited(String input, int maxCount, String error) {
    List<List<@Nullable Object>> rows =
        relations.collectRows(new Step("limit", input).addList(0, maxCount + 1));
    if (rows.size() > maxCount) {
      throw Refusals.createInvalid(error.formatted(maxCount));
    }
    return rows;
  }

  Step translateCrosstab(StatCrosstab crosstab) {
    String input = relations.addRelation(crosstab.getInput());
    String keyName = crosstab.getCol1() + "_" + crosstab.getCol2();
    String key =
        "coalesce(CAST(%s AS STRING), 'null')".formatted(Names.quotePath(crosstab.getCol1()));
    String column =
        "replace(coalesce(CAST(%s AS STRING), 'null'), '`', '')"
            .formatted(Names.quotePath(crosstab.getCol2()));
    input = relations.addStep(new Step("repeatable", input).addList("'crosstab'", column));
    Step counts =
        new Step("pivot", input)
            .addList(Names.addAlias(key, keyName))
            .addList(column)
            .addAll(findValues(input, column))
            .addList("count(*)");
    return new Step("fill_nulls", relations.addStep(counts)).addList().addList("0L");
  }

  /** Collects the rows after an offset. The count and the rows come from different jobs. */
  Step translateTail(Tail tail) {
    String input = relations.addRelation(tail.getInput());
    input = relations.addStep(new Step("repeatable", input).addList("'tail'", "NULL"));
    Object rowCount =
        relations.collectRows(new Step("project", input).addList("count(*)")).getFirst().getFirst();
    return new Step("limit", input)
        .addList(
            Math.max(0, (Long) Objects.requireNonNull(rowCount) - tail.getLimit()),
            tail.getLimit());
  }

  Step translateTranspose(Transpose transpose) {
    Refusals.refuseIf(transpose.getIndexColumnsCount() > 1, "transpose with several index columns");
    String input = relations.addRelation(transpose.getInput());
    List<ColumnDescription> columns = relations.describeStep(input);
    if (columns.isEmpty()) {
      return Step.createIdentity(input);
    }
    String index;
    List<ColumnDescription> valueColumns;
    if (transpose.getIndexColumnsCount() == 0) {
      input = addPositionalNames(input, columns.size());
      index = "c0";
      valueColumns = columns.subList(1, columns.size());
    } else {
      index = relations.getExpressions().translateExpression(transpose.getIndexColumns(0));
      valueColumns =
          relations.describeStep(
              relations.addStep(new Step("drop", input).addList().addList(index)));
    }
    List<String> names = Lists.map(valueColumns, ColumnDescription::name);
    String indexed = relations.addStep(new Step("filter", input).addList(index + " IS NOT NULL"));
    String sorted = relations.addStep(new Step("sort", indexed).addList("ORDER BY " + index));
    String labeled =
        relations.addStep(
            new Step("project", sorted)
                .addList("CAST(" + index + " AS STRING) AS _lineal_label", "*"));
    String cells =
        addPositionalNames(
            relations.addStep(new Step("drop", labeled).addList().addList(index)),
            names.size() + 1);
    String values = String.join(", ", createNames(names.size() + 1).subList(1, names.size() + 1));
    String pairs =
        relations.addStep(new Step("project", cells).addList("c0", "array(" + values + ")"));
    DataType type = relations.describeStep(pairs).getLast().type().getElementType();
    List<List<@Nullable Object>> rows =
        collectLimited(pairs, MAX_TRANSPOSED_ROW_COUNT, "transpose takes at most %d rows");
    List<ColumnDescription> outputColumns =
        new ArrayList<>(List.of(new ColumnDescription("key", DataType.STRING, true, null)));
    createNames(rows.size()).forEach(name -> outputColumns.add(LocalRows.createColumn(name, type)));
    List<List<@Nullable Object>> outputRows = new ArrayList<>();
    for (String name : names) {
      List<@Nullable Object> outputRow = new ArrayList<>(List.of(name));
      rows.forEach(
          row ->
              outputRow.add(
                  ((List<?>) Objects.requireNonNull(row.getLast())).get(outputRows.size())));
      outputRows.add(outputRow);
    }
    return new Step(
            "name_by_values", relations.addStep(LocalRows.createStep(outputColumns, outputRows)))
        .addStrings(
            Lists.concat(List.of("key"), Lists.map(rows, row -> String.valueOf(row.getFirst()))));
  }

  /** The input's names may be values, and a redaction keeps each name in the text of a plan. */
  private String addPositionalNames(String input, int columnCount) {
    return relations.addStep(new Step("rename_all", input).addStrings(createNames(columnCount)));
  }

  private static List<String> createNames(int count) {
    return IntStream.range(0, count).mapToObj(index -> "c" + index).toList();
  }
}
