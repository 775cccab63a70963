package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.routing.PrefetchRoute;
import io.lineal.shuffle.routing.RelayRoutes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefetchRouteTest {
  @ParameterizedTest
  @CsvSource({
    "10000000, 0.6, 250000",
    "10000000, 0.96, 0",
    "3000000, 0.94, 9223372036854775807",
    "3000000, 0.96, 0",
    "3000000, 1, 0"
  })
  void twentyRelaysAreAskedForALargeHalfOrNearTheSeal(
      long estimatedBytes, double listedShare, long expectedBytes) {
    List<WorkerAddress> workers =
        IntStream.range(0, 20).mapToObj(port -> new WorkerAddress("id", "host", port)).toList();
    TaskRange partitions = new TaskRange(0, 100);
    RelayGrid grid = new RelayGrid(workers, 20, List.of(new RelayGrid.Row(partitions, 1)));
    PrefetchRoute route =
        RelayRoutes.createOwnedPart(
                new RelayRoutes(grid, workers.getFirst()),
                new CoordinatorMessage.PrefetchPartitions(
                    ShuffleFixture.STAGE, partitions, estimatedBytes, false))
            .route();

    assertThat(route.getMinRequestBytes(estimatedBytes, listedShare)).isEqualTo(expectedBytes);
    assertThat(PrefetchRoute.DIRECT.getMinRequestBytes(estimatedBytes, listedShare)).isZero();
  }
}
