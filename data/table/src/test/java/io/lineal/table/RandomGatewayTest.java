package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.TableTarget;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.FaultyProxy.Fault;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Appends through a gateway that gives random replies and delays requests, while leaders change and
 * another writer appends, compacts and expires. A reported outcome must be the table's.
 */
class RandomGatewayTest {
  private static final int JOB_COUNT = 60;
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final List<Fault> POST_FAULTS =
      List.of(
          Fault.REPLY_503,
          Fault.REPLY_409,
          Fault.REPLY_CATALOG_400,
          Fault.REPLY_CATALOG_404,
          Fault.REPLY_PAGE,
          Fault.LOSE_REPLY,
          Fault.LOSE_REPLY,
          Fault.REPLACE_REPLY_WITH_503);

  private final Random random = new Random(1);
  private TestWarehouse warehouse;
  private FaultyProxy proxy;
  private int otherJobCount;

  @Test
  void reportedOutcomeIsTheTables(@TempDir Path directory) throws Exception {
    List<Integer> reportedCounts = new ArrayList<>();
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory));
        FaultyProxy gateway = new FaultyProxy(server.getUrl())) {
      proxy = gateway;
      proxy.delayRejectedRequests();
      warehouse = new TestWarehouse(Stores.create(), proxy.getUrl() + "?namespace=analytics");
      warehouse.commitRow(CREATE, "first", 0);
      for (long id = 1; id <= JOB_COUNT; id++) {
        Integer reportedCount = runJob(id);
        proxy.forwardDelayedRequests();

        assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
        assertThat(Collections.frequency(warehouse.readIds(), id))
            .as("rows of job %d", id)
            .isIn(reportedCount == null ? List.of(0, 1) : List.of(reportedCount));
        reportedCounts.add(reportedCount);
      }
    }
    assertThat(reportedCounts).contains(0, 1, null);
  }

  /** Returns the number of rows that the job reports, or null for an unknown outcome. */
  private Integer runJob(long id) throws Exception {
    String jobId = "job" + id;
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, jobId, id);
    TransactionRecord record =
        warehouse.createRecord(jobId, List.of(), warehouse.createUpdate(target, file));
    TransactionOwner owner = createOwner(record, TransactionOwner.History.UNINTERRUPTED);
    Integer reportedCount = null;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && reportedCount == null; attempt++) {
      changeTable();
      proxy.addFaults("POST", POST_FAULTS.get(random.nextInt(POST_FAULTS.size())));
      proxy.addFaults(
          "GET", Fault.NONE, random.nextInt(3) == 0 ? Fault.REPLY_CATALOG_404 : Fault.NONE);
      StepResult result = owner.commitTransaction("", () -> record);
      proxy.clearFaults();
      if (result instanceof StepResult.Committed || result instanceof StepResult.Aborted) {
        reportedCount = result instanceof StepResult.Committed ? 1 : 0;
      } else if (random.nextInt(4) == 0) {
        owner = createOwner(record, TransactionOwner.History.INHERITED);
      }
    }
    warehouse.cleanJob(jobId, List.of(target), List.of());
    return reportedCount;
  }

  private TransactionOwner createOwner(TransactionRecord record, TransactionOwner.History history) {
    return new TransactionOwner(
        TestWarehouse.createContext(warehouse.store),
        record.getUri(),
        history,
        failure -> failure.getCode() == ErrorCode.TABLE_UNSUPPORTED);
  }

  private void changeTable() throws Exception {
    switch (random.nextInt(8)) {
      case 0 -> warehouse.commitRow(APPEND, "other" + ++otherJobCount, 0);
      case 1 -> proxy.forwardDelayedRequests();
      case 2 -> {
        compactTable();
        compactTable();
        warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(3600), 1);
      }
      default -> {}
    }
  }

  private void compactTable() {
    String jobId = "other" + ++otherJobCount;
    TableTarget target = warehouse.planWrite(OVERWRITE);
    warehouse.commitFiles(
        target,
        jobId,
        warehouse.readIds().stream()
            .map(id -> warehouse.stageFile(target, jobId, id))
            .toArray(DataFile[]::new));
  }
}
