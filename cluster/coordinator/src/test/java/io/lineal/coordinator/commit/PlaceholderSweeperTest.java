package io.lineal.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import io.lineal.table.catalog.rest.Placeholders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlaceholderSweeperTest {
  @Test
  void sweepDeletesAnExpiredPlaceholder(@TempDir Path directory) throws Exception {
    LeaderTerm term = new LeaderTerm(1);
    try (RestCatalogServer server = new RestCatalogServer(Uris.convertToUri(directory))) {
      Placeholders placeholders =
          new Placeholders(server.getUrl() + "v1/namespaces/" + RestCatalogServer.NAMESPACE);
      var _ = placeholders.createTable("_lineal_1_0", Map.of());
      var _ =
          placeholders.createTable("_lineal_2_0", Map.of("lineal.placeholder.expires-at-ms", "1"));
      CompletableFuture<String> deletedPath = new CompletableFuture<>();
      server.setGate(
          request -> {
            if (request.method().equals("DELETE")) {
              deletedPath.complete(request.path());
            }
            return 0;
          });
      CatalogChange drop =
          new CatalogChange.DropView(
              List.of(RestCatalogServer.NAMESPACE, "v"),
              new CatalogChange.ViewVersion("", 1),
              false);

      new PlaceholderSweeper(
              term,
              new FileStore(new StoreMetrics()),
              Duration.ofMillis(1),
              CoordinatorClock.SYSTEM)
          .scheduleSweep(
              new CatalogUpdate(server.getUrl(), List.of(drop), List.of(), List.of(), null));

      assertThat(deletedPath)
          .succeedsWithin(Duration.ofMinutes(2))
          .asString()
          .endsWith("/tables/_lineal_2_0");
    } finally {
      term.stopThreads();
    }
  }
}
