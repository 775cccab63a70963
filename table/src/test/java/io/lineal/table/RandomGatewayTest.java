package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.FaultyProxy.Fault;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.MetadataCatalog;
import io.lineal.table.iceberg.RestCatalog;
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
  private final List<CommitIntent> delayedIntents = new ArrayList<>();
  private TestWarehouse warehouse;
  private FaultyProxy proxy;
  private int otherJobCount;

  @Test
  void reportedOutcomeIsTheTables(@TempDir Path directory) throws Exception {
    List<Integer> reportedCounts = new ArrayList<>();
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory));
        FaultyProxy gateway = new FaultyProxy(server.getUrl())) {
      proxy = gateway;
      warehouse = new TestWarehouse(Stores.create(), proxy.getUrl() + "?namespace=analytics");
      warehouse.commitRow(CREATE, "first", 0);
      for (long id = 1; id <= JOB_COUNT; id++) {
        Integer reportedCount = runJob(id);
        deliverDelayedRequests();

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
  private Integer runJob(long id) {
    String jobId = "job" + id;
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, jobId, id);
    TableCommitter committer = warehouse.committer;
    CommitIntent intent = warehouse.prepareCommit(target, jobId, file);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      changeTable();
      try {
        if (publishWithFaults(committer, intent)) {
          cleanJob(jobId, target, List.of(intent.commit()), null);
          return 1;
        }
        committer = warehouse.committer;
        intent = warehouse.prepareCommit(target, jobId, file);
      } catch (LinealException e) {
        if (e.getCode() == ErrorCode.TABLE_UNSUPPORTED) {
          boolean isCommitted = committer.revokeCommit(intent);
          cleanJob(jobId, target, isCommitted ? List.of(intent.commit()) : List.of(), null);
          return isCommitted ? 1 : 0;
        }
        committer = random.nextInt(4) == 0 ? new TableCommitter(warehouse.store) : committer;
      }
    }
    cleanJob(jobId, target, List.of(), intent.commit());
    return null;
  }

  private boolean publishWithFaults(TableCommitter committer, CommitIntent intent) {
    Fault fault = POST_FAULTS.get(random.nextInt(POST_FAULTS.size()));
    proxy.addFaults("POST", fault);
    proxy.addFaults("GET", random.nextInt(3) == 0 ? Fault.REPLY_CATALOG_404 : Fault.NONE);
    if (fault != Fault.LOSE_REPLY && fault != Fault.REPLACE_REPLY_WITH_503) {
      delayedIntents.add(intent);
    }
    try {
      return committer.publishCommit(intent);
    } finally {
      proxy.clearFaults();
    }
  }

  private void changeTable() {
    switch (random.nextInt(8)) {
      case 0 -> warehouse.commitRow(APPEND, "other" + ++otherJobCount, 0);
      case 1 -> deliverDelayedRequests();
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

  /** The catalog rejects most of them, and nobody waits for its replies. */
  private void deliverDelayedRequests() {
    for (CommitIntent intent : delayedIntents) {
      var _ =
          catchThrowable(
              () ->
                  new RestCatalog(warehouse.store, intent.key())
                      .applyProposal(new MetadataCatalog.Proposal(intent.key(), intent.content())));
    }
    delayedIntents.clear();
  }

  private void cleanJob(
      String jobId, TableTarget target, List<TableCommit> commits, TableCommit undecidedCommit) {
    new JobCleaner(warehouse.store)
        .cleanTables(
            jobId, List.of(target), commits, undecidedCommit, JobCleaner.LogState.UNINTERRUPTED);
  }
}
