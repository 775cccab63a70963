package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.table.scan.TableResolver;
import io.lineal.table.write.StagingOperations;
import io.lineal.testsupport.KnownIssue;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestExpiryTest {
  private static final long BRANCH_SNAPSHOT_ID = 7;

  @Test
  void expiryKeepsTheFilesOfABranchThatIsCreatedBeforeItsCommit(@TempDir Path directory)
      throws Exception {
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory))) {
      TestWarehouse warehouse =
          new TestWarehouse(Stores.create(), server.getUrl() + "?namespace=analytics");
      long firstId = warehouse.commitRow(CREATE, "a", 1).snapshotId();
      warehouse.commitRow(OVERWRITE, "b", 2);
      AtomicBoolean hasBranch = new AtomicBoolean();
      TestWarehouse delayed =
          warehouse.interceptRequests(
              _ -> {
                if (!hasBranch.getAndSet(true)) {
                  createBranch(warehouse, firstId);
                }
              });

      delayed.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);

      assertThat(warehouse.readIds(BRANCH_SNAPSHOT_ID, null)).containsExactly(1L);
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.PROTOCOL_LIMIT,
      spark = "The same, because a request cannot require that no reference is new",
      trigger =
          "Another engine tags an expiring snapshot just before the request of an expiry reaches a REST catalog, and Lineal cannot read the preceding versions in the table's metadata log",
      effect = "The catalog removes the tag, and its files are deleted")
  @ExpectedToFail(
      value =
          "The protocol cannot require that a table has no further reference, and this catalog writes no files",
      withExceptions = AssertionError.class)
  void expiryKeepsATagThatAnotherEngineCreatesBeforeItsCommit(@TempDir Path directory)
      throws Exception {
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory))) {
      TestWarehouse warehouse =
          new TestWarehouse(Stores.create(), server.getUrl() + "?namespace=analytics");
      long firstId = warehouse.commitRow(CREATE, "a", 1).snapshotId();
      warehouse.commitRow(OVERWRITE, "b", 2);
      CatalogTable catalog =
          new TableResolver(warehouse.store, Map.of(), warehouse.location).getCatalog("t");
      byte[] tagging =
          """
          {"requirements": [], "updates": [{"action": "set-snapshot-ref", "ref-name": "audit", "type": "tag", "snapshot-id": %d}]}"""
              .formatted(firstId)
              .getBytes(StandardCharsets.UTF_8);
      AtomicBoolean hasTag = new AtomicBoolean();
      TestWarehouse delayed =
          warehouse.interceptRequests(
              _ -> {
                if (!hasTag.getAndSet(true)) {
                  var _ = RestClient.postRequest(catalog.getAddress(), tagging).getSuccessBody();
                }
              });

      delayed.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);

      assertThat(catalog.loadMetadata().refs()).containsKey("audit");
    }
  }

  private static void createBranch(TestWarehouse warehouse, long parentId) {
    CatalogTable catalog =
        new TableResolver(warehouse.store, Map.of(), warehouse.location).getCatalog("t");
    TableMetadata base = catalog.loadMetadata();
    TableMetadata branched =
        TableMetadata.buildFrom(base)
            .setRef("restore", SnapshotRef.branchBuilder(parentId).build())
            .build();
    Snapshot snapshot =
        StagingOperations.createTable(
                warehouse.store, branched, base.location() + "/metadata", BRANCH_SNAPSHOT_ID)
            .newAppend()
            .toBranch("restore")
            .apply();
    TableMetadata updated =
        TableMetadata.buildFrom(base).setBranchSnapshot(snapshot, "restore").build();
    assertThat(catalog.tryCommit(base, updated)).isTrue();
  }
}
