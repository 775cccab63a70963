package io.lineal.connect.translation;

import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StatApproxQuantile;
import org.apache.spark.connect.proto.StatCorr;
import org.apache.spark.connect.proto.StatFreqItems;

/** Translates {@code describe}, {@code summary} and the methods of {@code DataFrame.stat}. */
record StatisticsTranslator(RelationTranslator relations) {
  private static final List<String> DESCRIBE = List.of("count", "mean", "stddev", "min", "max");
  private static final List<String> SUMMARY =
      List.of("count", "mean", "stddev", "min", "25%", "50%", "75%", "max");

  Step translateRelation(Relation relation) {
    return switch (relation.getRelTypeCase()) {
      case SUMMARY -> {
        List<String> statistics = relation.getSummary().getStatisticsList();
        yield summarizeColumns(
            relations.addRelation(relation.getSummary().getInput()),
            statistics.isEmpty() ? SUMMARY : statistics);
      }
      case DESCRIBE -> {
        String input = relations.addRelation(relation.getDescribe().getInput());
        List<String> columns = Lists.map(relation.getDescribe().getColsList(), Names::quotePath);
        yield summarizeColumns(
            columns.isEmpty()
                ? input
                : relations.addStep(new Step("project", input).addAll(columns)),
            DESCRIBE);
      }
      case COV ->
          aggregatePair(
              relation.getCov().getInput(),
              "coalesce(covar_samp(%s, %s), 0D) AS cov",
              relation.getCov().getCol1(),
              relation.getCov().getCol2());
      case CORR -> {
        StatCorr corr = relation.getCorr();
        Refusals.refuseIf(
            corr.hasMethod() && !corr.getMethod().equals("pearson"),
            "The correlation " + corr.getMethod());
        yield aggregatePair(
            corr.getInput(),
            "coalesce(corr(%s, %s), double('NaN')) AS corr",
            corr.getCol1(),
            corr.getCol2());
      }
      case APPROX_QUANTILE -> translateQuantiles(relation.getApproxQuantile());
      case FREQ_ITEMS -> translateFrequentItems(relation.getFreqItems());
      default -> throw Refusals.createUnsupported("The statistic", relation.getRelTypeCase());
    };
  }

  private static Step aggregateRows(String input, List<String> items) {
    return new Step("aggregate", input).addList("'keys'").addList().addAll(items);
  }

  /** Aggregates one array per statistic, and turns the arrays into rows. */
  private Step summarizeColumns(String input, List<String> statistics) {
    List<ColumnDescription> columns = relations.describeStep(input);
    List<String> uniqueNames = IntStream.range(0, columns.size()).mapToObj(i -> "c" + i).toList();
    List<Integer> indexes =
        Lists.findIndexes(
            columns, column -> column.type().isNumeric() || column.type().equals(DataType.STRING));
    List<String> omittedNames = new ArrayList<>(uniqueNames);
    omittedNames.removeAll(Lists.map(indexes, uniqueNames::get));
    // After a drop of the other columns, a column outside a file table's sample fails the job.
    String renamed =
        relations.addStep(
            new Step(
                    "drop",
                    relations.addStep(new Step("rename_all", input).addStrings(uniqueNames)))
                .addStrings(omittedNames)
                .addList());
    List<String> rows = new ArrayList<>();
    for (String statistic : statistics) {
      List<String> values =
          Lists.map(
              indexes,
              i ->
                  ", CAST(%s AS STRING)"
                      .formatted(
                          formatStatistic(statistic, uniqueNames.get(i), columns.get(i).type())));
      rows.add("struct(" + SqlText.quoteString(statistic) + String.join("", values) + ")");
    }
    String array =
        relations.addStep(
            aggregateRows(
                renamed, List.of("array(" + String.join(", ", rows) + ") AS statistics")));
    return new Step(
            "rename_all",
            relations.addStep(new Step("project", array).addList("inline(statistics)")))
        .addStrings(
            Lists.concat(List.of("summary"), Lists.map(indexes, i -> columns.get(i).name())));
  }

  private static String formatStatistic(String statistic, String column, DataType type) {
    String number = type.isNumeric() ? column : "TRY_CAST(" + column + " AS DOUBLE)";
    if (statistic.matches("\\d+(\\.\\d+)?%")) {
      return "percentile_approx(%s, %sD)"
          .formatted(number, Double.parseDouble(statistic.replace("%", "")) / 100);
    }
    String name = statistic.toLowerCase(Locale.ROOT);
    return switch (name) {
      case "count", "approx_count_distinct", "min", "max" -> name + "(" + column + ")";
      case "count_distinct" -> "count(DISTINCT " + column + ")";
      case "mean", "stddev" -> name + "(" + number + ")";
      default ->
          throw Refusals.createInvalid(
              "'%s' is no statistic; use a percentage or one of %s".formatted(statistic, DESCRIBE));
    };
  }

  /** As in Spark, NULL counts as zero. */
  private Step aggregatePair(Relation input, String format, String first, String second) {
    UnaryOperator<String> toNumber = name -> "coalesce(double(" + Names.quotePath(name) + "), 0D)";
    return aggregateRows(
        relations.addRelation(input),
        List.of(format.formatted(toNumber.apply(first), toNumber.apply(second))));
  }

  private Step translateQuantiles(StatApproxQuantile quantiles) {
    double error = quantiles.getRelativeError();
    long accuracy = (long) Math.clamp(Math.ceil(1 / error), 1, Integer.MAX_VALUE);
    String probabilities =
        String.join(
            ", ",
            Lists.map(
                quantiles.getProbabilitiesList(),
                value -> SqlLiterals.formatValue(DataType.DOUBLE, value)));
    List<String> arrays =
        Lists.map(
            quantiles.getColsList(),
            name ->
                "coalesce(percentile_approx(nanvl(double(%s), NULL), array(%s), %d), array())"
                    .formatted(Names.quotePath(name), probabilities, accuracy));
    return aggregateRows(
        relations.addRelation(quantiles.getInput()),
        List.of("array(" + String.join(", ", arrays) + ") AS approx_quantile"));
  }

  /** Counts exactly, where Spark's result can also have infrequent items. */
  private Step translateFrequentItems(StatFreqItems items) {
    double support = items.hasSupport() ? items.getSupport() : 0.01;
    String input = relations.addRelation(items.getInput());
    List<String> lists =
        Lists.map(
            items.getColsList(),
            name ->
                Names.addAlias(
                    "(SELECT transform(collect_set(struct(item)), s -> s.item) FROM (SELECT %s AS item FROM %s GROUP BY 1 HAVING count(*) >= %s * (SELECT count(*) FROM %2$s)))"
                        .formatted(
                            Names.quotePath(name),
                            input,
                            SqlLiterals.formatValue(DataType.DOUBLE, support)),
                    name + "_freqItems"));
    return new Step("project", relations.addStep(LocalRows.createSingleRow())).addAll(lists);
  }
}
