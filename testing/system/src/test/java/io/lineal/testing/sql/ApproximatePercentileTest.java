package io.lineal.testing.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the rank error of percentile_approx is at most 1 / accuracy. */
class ApproximatePercentileTest {
  /** Half of the values span 10 orders of magnitude, so the other half share a bucket. */
  private static final String CLUSTERED = "if(id < 100000, id * id, 4000000000000000 + id)";

  @TempDir Path directory;

  @Test
  void staysWithinTheAccuracy() {
    assertThat(computePercentile("id", 1000)).isBetween(149_799L, 150_199L);
  }

  @Test
  void isExactWithAHighAccuracy() {
    assertThat(computePercentile(CLUSTERED, 10_000)).isEqualTo(4_000_000_000_149_999L);
  }

  @Test
  void returnsAFrequentValueThatStartsItsBucket() {
    assertThat(computePercentile("if(id < 100000, id * id, 4000000000000000)", 1000))
        .isEqualTo(4_000_000_000_000_000L);
  }

  @Test
  void failsInsteadOfExceedingTheAccuracy() {
    assertThatThrownBy(() -> computePercentile(CLUSTERED, 1000))
        .hasMessageContaining("cannot guarantee accuracy 1000");
  }

  private Long computePercentile(String value, int accuracy) {
    String query =
        "SELECT percentile_approx(%s, 0.75, %d) FROM range(0, 200000, 1, 3)"
            .formatted(value, accuracy);
    return (Long)
        PlanRunner.runPlan(
                PlanRunner.planQuery(query, PlanRunner.createCatalog(directory), Map.of()),
                directory)
            .getFirst()
            .getFirst();
  }
}
