package io.lineal.testing.ddl;

import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import io.lineal.testing.tables.LinealWarehouse;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A gateway stands before the REST catalog. A second engine bypasses it. */
abstract class GatewayFixture extends CatalogFixture {
  FaultyProxy gateway;
  LinealWarehouse otherEngine;

  @Override
  @BeforeAll
  void startEngine(@TempDir Path classDirectory) throws Exception {
    directory = classDirectory;
    server = new RestCatalogServer(Uris.convertToUri(directory.resolve("rest")));
    gateway = new FaultyProxy(server.getUrl());
    String query = "?namespace=" + RestCatalogServer.NAMESPACE;
    warehouse = new LinealWarehouse(directory, gateway.getUrl() + query);
    otherEngine = new LinealWarehouse(directory.resolve("other"), server.getUrl() + query);
  }

  @AfterAll
  void stopGateway() throws IOException {
    otherEngine.close();
    gateway.close();
  }

  @Override
  @BeforeEach
  void createNamespace() {
    gateway.setInterceptor((_, _, _) -> null);
    super.createNamespace();
  }
}
