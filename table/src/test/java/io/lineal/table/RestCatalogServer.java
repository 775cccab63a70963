package io.lineal.table;

import io.lineal.storage.Uris;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;

/** Iceberg's reference REST server on loopback, with the namespace {@code analytics}. */
final class RestCatalogServer implements AutoCloseable {
  private final Server server =
      new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  RestCatalogServer(Path warehouseDirectory) throws Exception {
    InMemoryCatalog backend = new InMemoryCatalog();
    backend.initialize("test", Map.of("warehouse", Uris.convertToUri(warehouseDirectory)));
    backend.createNamespace(Namespace.of("analytics"));
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(
        new ServletHolder(new RESTCatalogServlet(new RESTCatalogAdapter(backend))), "/*");
    server.setHandler(context);
    server.start();
  }

  String getUrl() {
    return server.getURI().toString();
  }

  @Override
  public void close() throws Exception {
    server.stop();
  }
}
