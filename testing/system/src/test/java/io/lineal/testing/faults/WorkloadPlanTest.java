package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.testing.faults.workload.ReferenceEngine;
import io.lineal.testing.faults.workload.Workload;
import io.lineal.testing.faults.workload.WorkloadData;
import io.lineal.testing.tables.LinealWarehouse;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fault test checks only rows, so it would also pass with a plan that routes none. */
@Slow
class WorkloadPlanTest {
  @Test
  void routedAttributionMovesSomeOfItsRows(@TempDir Path directory)
      throws IOException, SQLException {
    FaultTestCommand defaults = new FaultTestCommand();
    Workload workload = Workload.ROUTED_ATTRIBUTION;
    try (ReferenceEngine reference = new ReferenceEngine();
        LinealWarehouse warehouse = new LinealWarehouse(directory)) {
      WorkloadData data =
          new WorkloadData(
              reference,
              new FileStore(new StoreMetrics()),
              Uris.convertToUri(directory),
              directory,
              defaults.clickCount,
              defaults.seed);
      JobStatus job =
          warehouse.runJob(
              data.createRequest(
                  workload.createScript(List.of("t"), 1),
                  warehouse.getUri(),
                  workload.getSettings()));
      assertThat(job.stages())
          .filteredOn(stage -> stage.description().endsWith("move rows to their partitions"))
          .singleElement()
          .extracting(StageStatus::rowCount)
          .matches(rowCount -> rowCount > 0, "some rows move")
          .matches(
              rowCount -> rowCount < job.outputs().getFirst().rowCount(), "the other rows stay");
    }
  }
}
