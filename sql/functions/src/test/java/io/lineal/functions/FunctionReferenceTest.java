package io.lineal.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.plan.Determinism;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.Overload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks the catalog. {@code -Dupdate.docs=true} rewrites the reference in
 * docs/reference/functions.md.
 */
class FunctionReferenceTest {
  private static final String MARKER =
      "<!-- FunctionReferenceTest generates the rest of this page. -->\n";
  private static final List<FunctionFamily> FAMILIES =
      IntStream.range(0, BuiltInFunctions.FAMILY_COUNT)
          .mapToObj(BuiltInFunctions::createFamily)
          .toList();

  @Test
  void referenceListsEveryOverloadWithItsClass() throws IOException {
    Path page = Path.of(System.getProperty("lineal.home"), "docs/reference/functions.md");
    String text = Files.readString(page);
    String expected =
        text.substring(0, text.indexOf(MARKER))
            + MARKER
            + FAMILIES.stream()
                .map(FunctionReferenceTest::formatFamily)
                .collect(Collectors.joining());
    if (Boolean.getBoolean("update.docs")) {
      Files.writeString(page, expected);
    }
    assertThat(Files.readString(page))
        .as("Run this test with -Dupdate.docs=true")
        .isEqualTo(expected);
  }

  @Test
  void overloadWithoutPropertiesIsRefused() {
    assertThatThrownBy(() -> new FunctionFamily("Test").define("f() -> INT", null))
        .hasMessage("properties");
  }

  @Test
  void onlyTheReviewedFunctionsAreNotDeterministic() {
    assertThat(listNames(Determinism.RANDOM))
        .containsExactlyInAnyOrder(
            "rand",
            "randn",
            "uuid",
            "stage_attempt_id",
            "spark_partition_id",
            "monotonically_increasing_id",
            "raise_error",
            "assert_true",
            "aes_encrypt",
            "kll_sketch_agg_bigint",
            "kll_sketch_agg_float",
            "kll_sketch_agg_double",
            "kll_merge_agg_bigint",
            "kll_merge_agg_float",
            "kll_merge_agg_double",
            "kll_sketch_merge_bigint",
            "kll_sketch_merge_float",
            "kll_sketch_merge_double");
    assertThat(listNames(Determinism.ORDER_SENSITIVE))
        .containsExactlyInAnyOrder(
            "sum",
            "avg",
            "min_by",
            "max_by",
            "first",
            "last",
            "collect_list",
            "string_agg",
            "var_pop",
            "var_samp",
            "stddev_pop",
            "stddev_samp",
            "covar_pop",
            "covar_samp",
            "corr",
            "regr_slope",
            "regr_avgx",
            "regr_avgy",
            "regr_sxx",
            "regr_syy",
            "regr_sxy",
            "regr_intercept",
            "regr_r2",
            "skewness",
            "kurtosis",
            "product",
            "hll_sketch_agg",
            "hll_union_agg",
            "theta_sketch_agg",
            "theta_union_agg",
            "theta_intersection_agg");
  }

  /** A family that is loaded later would otherwise replace a name, depending on earlier lookups. */
  @Test
  void eachNameBelongsToOneFamily() {
    assertThat(FAMILIES.stream().flatMap(family -> family.indexFunctions().keySet().stream()))
        .doesNotHaveDuplicates();
  }

  private static Set<String> listNames(Determinism determinism) {
    return FAMILIES.stream()
        .flatMap(family -> family.getOverloads().stream())
        .filter(overload -> overload.getDeterminism() == determinism)
        .map(Overload::getName)
        .collect(Collectors.toSet());
  }

  private static String formatFamily(FunctionFamily family) {
    return "\n## "
        + family.getTitle()
        + "\n\n| Signature | Class | Other names |\n| --- | --- | --- |\n"
        + family.getOverloads().stream()
            .sorted(Comparator.comparing(Overload::getName))
            .map(FunctionReferenceTest::formatOverload)
            .collect(Collectors.joining());
  }

  private static String formatOverload(Overload overload) {
    String otherNames =
        Stream.concat(overload.getAliases().stream(), Stream.ofNullable(overload.getTryName()))
            .map(FunctionReferenceTest::formatCode)
            .collect(Collectors.joining(", "));
    return "| "
        + formatCode(overload.getSignature())
        + " | "
        + overload.getDeterminism()
        + " | "
        + otherNames
        + " |\n";
  }

  private static String formatCode(String text) {
    return "`" + text.replace("|", "\\|") + "`";
  }
}
