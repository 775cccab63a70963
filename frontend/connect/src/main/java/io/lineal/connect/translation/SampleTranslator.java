package io.lineal.connect.translation;

import io.lineal.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.connect.proto.Sample;
import org.apache.spark.connect.proto.StatSampleBy;

/**
 * Translates samples to seeded draws, which are equal in every job that reads the same rows. The
 * parts of {@code randomSplit} filter one stored draw, so they are disjoint and complete.
 */
record SampleTranslator(RelationTranslator relations, QueryRunner runner) {
  /** The weights of a split can add up to slightly less than 1. */
  private static final double ROUNDING_ERROR = 1e-12;

  private static final double MAX_MEAN_COPY_COUNT = 100;

  Step translateSample(Sample sample, long planId) {
    String input = relations.addRelation(sample.getInput());
    String draw = formatDraw(sample.hasSeed(), sample.getSeed());
    double upperBound = sample.getUpperBound();
    if (sample.getWithReplacement()) {
      return repeatRows(input, draw, upperBound - sample.getLowerBound());
    }
    if (!(sample.getLowerBound() >= 0
        && sample.getLowerBound() <= upperBound
        && upperBound <= 1 + ROUNDING_ERROR)) {
      throw Refusals.createInvalid("The fraction of a sample must be 0 to 1, not " + upperBound);
    }
    String lower = formatBound(sample.getLowerBound());
    if (!sample.getDeterministicOrder()) {
      return new Step("sample", input).addList(draw, lower, formatBound(upperBound));
    }
    String drawn =
        relations.addStep(
            new Step("with_columns", input)
                .addKey(
                    runner.registerSplitPart(
                        CacheKeys.formatSplitPrefix(sample.getInput(), sample.getSeed()),
                        planId,
                        sample.getLowerBound(),
                        upperBound > 1 - ROUNDING_ERROR ? 1 : upperBound))
                .addList(draw + " AS `(draw)`"));
    String part =
        relations.addStep(
            new Step("sample", drawn).addList("`(draw)`", lower, formatBound(upperBound)));
    return new Step("drop", part).addList("'(draw)'");
  }

  private static String formatBound(double bound) {
    return SqlLiterals.formatValue(DataType.DOUBLE, bound > 1 - ROUNDING_ERROR ? 1.0 : bound);
  }

  private static String formatDraw(boolean hasSeed, long seed) {
    return "rand(" + (hasSeed ? SqlLiterals.formatValue(DataType.BIGINT, seed) : "") + ")";
  }

  /** One draw per row selects its number of copies from the Poisson distribution. */
  private Step repeatRows(String input, String draw, double mean) {
    if (!(mean >= 0 && mean <= MAX_MEAN_COPY_COUNT)) {
      throw Refusals.createInvalid(
          "The fraction of a sample with replacement must be 0 to %s, not %s"
              .formatted(MAX_MEAN_COPY_COUNT, mean));
    }
    List<String> quantiles = new ArrayList<>();
    double probability = Math.exp(-mean);
    for (double total = probability; total < 1 - ROUNDING_ERROR; total += probability) {
      quantiles.add(formatBound(total));
      probability *= mean / quantiles.size();
    }
    quantiles.add(formatBound(1));
    String drawn =
        relations.addStep(new Step("with_columns", input).addList(draw + " AS `(draw)`"));
    String copies =
        "explode(filter(array(%s), `(quantile)` -> `(quantile)` <= `(draw)`)) AS `(draw)`"
            .formatted(String.join(", ", quantiles));
    return new Step("drop", relations.addStep(new Step("with_columns", drawn).addList(copies)))
        .addList("'(draw)'");
  }

  Step translateStrata(StatSampleBy sample) {
    String input = relations.addRelation(sample.getInput());
    String column = relations.getExpressions().translateExpression(sample.getCol());
    StringBuilder fraction = new StringBuilder("CASE WHEN false THEN 0D");
    for (StatSampleBy.Fraction stratum : sample.getFractionsList()) {
      if (!(stratum.getFraction() >= 0 && stratum.getFraction() <= 1)) {
        throw Refusals.createInvalid(
            "The fraction of a stratum must be 0 to 1, not " + stratum.getFraction());
      }
      fraction.append(
          " WHEN %s%s <=> %s THEN %s"
              .formatted(
                  // Spark looks a value up among the keys, so a string equals no number or date.
                  stratum.getStratum().hasNull()
                      ? ""
                      : "(typeof(%s) = 'string') = %s AND "
                          .formatted(column, stratum.getStratum().hasString()),
                  column,
                  SqlLiterals.translateLiteral(stratum.getStratum()),
                  formatBound(stratum.getFraction())));
    }
    return new Step("sample", input)
        .addList(formatDraw(sample.hasSeed(), sample.getSeed()), "0D", fraction + " ELSE 0D END");
  }
}
