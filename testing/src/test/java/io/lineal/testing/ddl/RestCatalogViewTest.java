package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.DataType;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.Warehouse;
import io.lineal.table.catalog.CatalogUpdater;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestCatalogViewTest extends CatalogViewTest {
  @Override
  boolean isRest() {
    return true;
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "legacy.$N.t"})
  void viewOverAnotherCatalogIsRefused(String table) {
    ViewDefinition view =
        new ViewDefinition(
            "SELECT a FROM " + table.replace("$N", namespace),
            List.of(new ColumnDescription("a", DataType.INT, false, null)),
            List.of("a"),
            "legacy",
            List.of(namespace),
            Map.of());
    Store store = new FileStore(new StoreMetrics());
    new CatalogUpdater(
            Warehouse.open(store, warehouse.getUri()).getClient(),
            store,
            Uris.convertToUri(directory.resolve("requests")),
            namespace,
            List.of(),
            () -> {})
        .applyChanges(
            List.of(new CatalogChange.SetView(List.of(namespace, "w"), null, view)),
            Uris.convertToUri(directory.resolve("progress-" + UUID.randomUUID())),
            true,
            () -> {});
    JobRequest request = new JobRequest(expandScript("TABLE w"), Map.of(), warehouse.getUri());

    assertThatThrownBy(
            () ->
                warehouse.runJob(request.withSettings(Map.of("spark.sql.defaultCatalog", "lake"))))
        .hasMessageContaining("default catalog legacy");
    assertThat(readRows("TABLE w")).containsExactly("1");
  }
}
