package io.lineal.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskSizingTest {
  @ParameterizedTest
  @CsvSource({"16, 60000", "6400, 60000", "32000, 256000", "500000, 1000000"})
  void theLimitOfTasksGrowsWithALargeCluster(int slotCount, int expectedTaskCount) {
    assertThat(new TaskSizing(slotCount).countForInput(300e12)).isEqualTo(expectedTaskCount);
  }
}
