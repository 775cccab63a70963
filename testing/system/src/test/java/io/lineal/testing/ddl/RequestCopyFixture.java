package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.fixtures.RestCatalogServer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Records the requests of a job, so that a test can send second copies of them. */
abstract class RequestCopyFixture extends GatewayFixture {
  static final String TABLES = "CREATE TABLE t AS SELECT 1 a; CREATE TABLE t_new AS SELECT 2 a";
  static final String CATALOG_ERROR =
      "{\"error\": {\"message\": \"injected\", \"type\": \"Error\"}}";

  record RecordedRequest(RestCatalogServer.Request request, byte[] body) {}

  void renameTable(String source, String destination) {
    String identifier = "{\"namespace\": [\"" + namespace + "\"], \"name\": \"%s\"}";
    String body =
        "{\"source\": %s, \"destination\": %s}"
            .formatted(identifier.replace("%s", source), identifier.replace("%s", destination));
    RecordedRequest rename =
        parseRequest("POST /v1/tables/rename ", body.getBytes(StandardCharsets.UTF_8));
    assertThatCode(() -> sendCopies(List.of(rename))).doesNotThrowAnyException();
  }

  List<RecordedRequest> recordChanges(String script) {
    return recordChanges(script, _ -> null);
  }

  /** {@code replier} gets the header of each change, and returns null to forward the request. */
  List<RecordedRequest> recordChanges(String script, Function<String, byte[]> replier) {
    List<RecordedRequest> requests = new CopyOnWriteArrayList<>();
    gateway.setInterceptor(
        (header, body, _) -> {
          if (!header.startsWith("GET")) {
            requests.add(parseRequest(header, body));
            return replier.apply(header);
          }
          return null;
        });
    runJob(script);
    gateway.setInterceptor((_, _, _) -> null);
    return List.copyOf(requests);
  }

  static RecordedRequest parseRequest(String header, byte[] body) {
    String[] parts = header.split(" ", 3);
    return new RecordedRequest(new RestCatalogServer.Request(parts[0], parts[1], ""), body);
  }

  void sendCopies(List<RecordedRequest> requests) throws Exception {
    for (RecordedRequest copy : requests) {
      server.forwardRequest(copy.request(), copy.body());
    }
  }

  void sendBody(RecordedRequest original, String body) throws Exception {
    assertThat(server.forwardRequest(original.request(), body.getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(200);
  }

  static String readBody(RecordedRequest request) {
    return new String(request.body(), StandardCharsets.UTF_8);
  }
}
