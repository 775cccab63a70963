package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.SCHEMA;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.MemoryStore;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.planning.WarehouseCatalog;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where the tables of a job are, by their names. */
class TableLocationTest {
  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");

  private static TableTarget planAppend(WarehouseCatalog catalog, String name) {
    return catalog.planWrite(name, APPEND, SCHEMA, null, false);
  }

  @Test
  void newNamespaceHasOneSpelling() {
    WarehouseCatalog catalog = warehouse.createCatalog();
    planAppend(catalog, "sales.a");

    assertThat(planAppend(catalog, "Sales.b").location()).isEqualTo("s3://bucket/sales/b");
  }

  @Test
  void tableIsFoundInEverySpellingOfItsNamespace() {
    WarehouseCatalog catalog =
        new WarehouseCatalog(
            warehouse.store,
            Map.of("a", "s3://bucket/sales/a", "b", "s3://bucket/Sales/b"),
            null,
            Settings.DEFAULT);
    warehouse.commitFiles(planAppend(catalog, "a"), "job");
    warehouse.commitFiles(planAppend(catalog, "b"), "job");

    assertThat(planAppend(warehouse.createCatalog(), "sales.B").location())
        .isEqualTo("s3://bucket/Sales/b");
  }

  @Test
  void restNamespaceIgnoresLetterCase() throws Exception {
    try (RestCatalogServer server = new RestCatalogServer("s3://bucket")) {
      TestWarehouse rest = new TestWarehouse(warehouse.store, server.getUrl());
      TableTarget created = planAppend(rest.createCatalog(), "Analytics.Daily");
      rest.commitFiles(created, "job");

      assertThat(created.catalogUrl()).endsWith("/namespaces/analytics/tables/daily");
      assertThat(planAppend(rest.createCatalog(), "ANALYTICS.daily").catalogUrl())
          .isEqualTo(created.catalogUrl());
    }
  }

  @ParameterizedTest
  @CsvSource({"shop, shop.daily", "shop.daily, Shop", "shop, shop.data", "a.b, A.b.c.d"})
  void jobCannotCreateATableInsideAnother(String first, String second) {
    WarehouseCatalog catalog = warehouse.createCatalog();
    planAppend(catalog, first);

    assertFailure(ErrorCode.INVALID_ARGUMENT, "nested", () -> planAppend(catalog, second));
  }

  @Test
  void newTableConflictsWithATableThatIsCreatedAsItsNamespace() {
    TableTarget target = planAppend(warehouse.createCatalog(), "shop.daily");
    warehouse.commitFiles(planAppend(warehouse.createCatalog(), "Shop"), "a");

    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "s3://bucket/Shop", () -> warehouse.commitFiles(target, "b"));
  }

  @Test
  void newTableCannotHaveATableAsItsMetadataDirectory() {
    warehouse.commitFiles(planAppend(warehouse.createCatalog(), "shop.metadata"), "job");

    assertFailure(
        ErrorCode.INVALID_ARGUMENT, "nested", () -> planAppend(warehouse.createCatalog(), "shop"));
  }

  @ParameterizedTest
  @CsvSource({
    "t, /warehouse",
    "'/a,b', /warehouse",
    "/t?data_directory=bulk, /warehouse",
    "/t, warehouse",
    "/t, https://host?data_directory=bulk"
  })
  void coordinatorRefusesARelativeLocation(String definition, String warehouseLocation) {
    assertFailure(
        ErrorCode.INVALID_ARGUMENT,
        "is relative",
        () ->
            new WarehouseCatalog(
                warehouse.store, Map.of("t", definition), warehouseLocation, Settings.DEFAULT));
  }

  @Test
  void newFilesHaveTheSchemeOfTheTablesLocation() {
    warehouse.commitFiles(warehouse.planWrite(CREATE), "empty");
    warehouse.changeMetadata(builder -> builder.setLocation("s3a://bucket/t"));
    TableCommit commit = warehouse.commitRow(APPEND, "a", 1);
    warehouse.cleanJob("a", List.of(warehouse.planWrite(APPEND)), List.of(commit));

    TableMetadata table = new DirectoryTable(warehouse.store, "s3://bucket/t").loadMetadata();
    Manifests manifests = new Manifests(warehouse.store, table);
    List<ManifestFile> manifestFiles = manifests.listManifests(table.currentSnapshot());
    assertThat(table.currentSnapshot().manifestListLocation()).startsWith("s3a://bucket/t/");
    assertThat(manifestFiles.getFirst().path()).startsWith("s3a://bucket/t/");
    assertThat(manifests.mapDataFiles(manifestFiles, DataFile::location).getFirst())
        .startsWith("s3a://bucket/t/");
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();

    warehouse.commitRow(OVERWRITE, "b", 2);
    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);
    assertThat(warehouse.readIds()).containsExactly(2L);
    assertThat(warehouse.listFiles("s3://bucket/t")).noneMatch(uri -> uri.contains("/lineal-a/"));
  }
}
