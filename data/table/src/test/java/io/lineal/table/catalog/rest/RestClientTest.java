package io.lineal.table.catalog.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RestClientTest {
  @Test
  void tokenIsSelectedOnlyForTheConfiguredCatalog() {
    Map<String, String> environment =
        Map.of("LINEAL_CATALOG_URL", "http://127.0.0.1:81", "LINEAL_CATALOG_TOKEN", "token");

    assertThat(new CatalogAuthenticator(environment).findToken("http://127.0.0.1:81/v1/config"))
        .isEqualTo("token");
    assertThat(new CatalogAuthenticator(environment).findToken("http://127.0.0.1:818/v1/config"))
        .isNull();
  }

  @Test
  void stalledBodyTimesOut() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 100);
          exchange.getResponseBody().flush();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/config";
      assertThatThrownBy(
              () -> RestClient.sendRequest("GET", url, null, Map.of(), Duration.ofSeconds(1)))
          .isInstanceOf(LinealException.class)
          .hasMessageContaining("TimeoutException");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void failedCreationOfTheClientIsRepeated() {
    AtomicBoolean hasDescriptors = new AtomicBoolean();
    RestClient.LazyClient lazyClient =
        new RestClient.LazyClient(
            () -> {
              if (!hasDescriptors.getAndSet(true)) {
                throw new UncheckedIOException(new IOException("Too many open files"));
              }
              return HttpClient.newHttpClient();
            });

    assertThatThrownBy(lazyClient::getClient)
        .isInstanceOfSatisfying(
            LinealException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
    try (HttpClient client = lazyClient.getClient()) {
      assertThat(lazyClient.getClient()).isSameAs(client);
    }
  }
}
