package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.fixtures.MinioServer;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Stores;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list of servers is written as the digits of their indexes. Each bucket is written with 012. */
@Timeout(120)
@Slow
class ShardMarkersTest {
  private static final List<MinioServer> SERVERS = new ArrayList<>();

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException, InterruptedException {
    for (int index = 0; index < 4; index++) {
      SERVERS.add(
          MinioServer.startServer(directory.resolve("" + index), "marked", "unmarked", "empty"));
    }
  }

  @AfterAll
  static void stopServers() {
    SERVERS.forEach(MinioServer::close);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "01", "021", "013", "0123"})
  void anotherListIsRefusedAndChangesNothing(String otherList) {
    try (Stores store = createStore("marked", "012")) {
      writeObjects(store, "marked");
    }
    assertRefused("marked", otherList);
  }

  /** Earlier releases wrote no markers. */
  @ParameterizedTest
  @ValueSource(strings = {"01", "021", "0123"})
  void bucketWithoutMarkersAcceptsOnlyTheListThatFitsItsKeys(String otherList) {
    try (Stores store = createStore("unmarked", "012")) {
      writeObjects(store, "unmarked");
    }
    try (S3Clients clients =
        new S3Clients(
            new S3Endpoints(Map.of()),
            SERVERS.getFirst().getEnvironment(),
            S3Store.Timeouts.DEFAULT.socketTimeout())) {
      for (MinioServer server : SERVERS) {
        for (String key : List.of("_lineal-shard-v1", "_lineal-shard-v1.complete")) {
          clients
              .getClient(URI.create(server.getEndpoint()))
              .deleteObject(request -> request.bucket("unmarked").key(key));
        }
      }
    }
    assertRefused("unmarked", otherList);
  }

  @Test
  void listingOfAllServersMarksANewBucketOnce() {
    try (Stores store = createStore("empty", "0123")) {
      assertThat(store.listObjects("s3://empty")).isEmpty();
      assertThat(store.getMetrics().getRequestCount(StoreMetrics.Operation.WRITE))
          .as("A position and a completion marker per server")
          .isBetween(8L, 8 + store.getMetrics().getRetryCount());
    }
  }

  @Test
  void rangeReadNeedsAMarkerOnlyForAMissingObject() {
    try (Stores store = createStore("marked", "012")) {
      writeObjects(store, "marked");
    }
    try (Stores store = createStore("marked", "012")) {
      readObjects(store);
      assertThat(store.getMetrics().getRequestCount(StoreMetrics.Operation.READ))
          .isEqualTo(listUris("marked").size() + store.getMetrics().getRetryCount());
    }
    try (Stores store = createStore("marked", "021")) {
      assertThatThrownBy(() -> readObjects(store)).hasMessageContaining("LINEAL_S3_ENDPOINTS");
    }
  }

  private static void readObjects(Store store) {
    listUris("marked").forEach(uri -> store.readRange(uri, null, 0, ByteBuffer.allocate(1)));
  }

  private static void assertRefused(String bucket, String otherList) {
    try (Stores store = createStore(bucket, otherList)) {
      assertThatThrownBy(() -> store.listObjects("s3://" + bucket))
          .hasMessageContaining("LINEAL_S3_ENDPOINTS");
      assertThatThrownBy(() -> writeObjects(store, bucket))
          .hasMessageContaining("LINEAL_S3_ENDPOINTS");
    }
    try (Stores store = createStore(bucket, "012")) {
      assertThat(store.listObjects("s3://" + bucket))
          .extracting(Store.ObjectInfo::uri)
          .isEqualTo(listUris(bucket));
    }
  }

  private static void writeObjects(Store store, String bucket) {
    listUris(bucket).forEach(uri -> store.putObject(uri, List.of(ByteBuffer.allocate(1))));
  }

  private static List<String> listUris(String bucket) {
    return IntStream.range(10, 40).mapToObj(index -> "s3://" + bucket + "/t/" + index).toList();
  }

  private static Stores createStore(String bucket, String list) {
    Map<String, String> environment = SERVERS.getFirst().getEnvironment();
    environment.put(
        "LINEAL_S3_ENDPOINTS",
        list.chars()
            .mapToObj(digit -> SERVERS.get(digit - '0').getEndpoint())
            .collect(Collectors.joining(",", bucket + "=", "")));
    return Stores.create(environment);
  }
}
