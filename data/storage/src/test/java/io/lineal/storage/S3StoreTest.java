package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.FaultyProxy.Fault;
import io.lineal.fixtures.MinioServer;
import io.lineal.storage.s3.S3Store;
import io.lineal.testsupport.Slow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Slow
class S3StoreTest extends StoreContract {
  /** Longer than any test, so that only the detection of a lag can end a stall. */
  private static final S3Store.Timeouts NO_TIMEOUT =
      new S3Store.Timeouts(Duration.ofHours(1), Duration.ofHours(1));

  /** More than the sockets buffer, so that a stalled upload has an incomplete body. */
  private static final int LARGE_OBJECT_BYTES = 16 << 20;

  @TempDir private static Path serverDirectory;
  private static MinioServer server;
  private static MinioServer secondServer;

  /** A listed bucket uses PathStyleClient, and any other the SDK's client. */
  boolean isListed() {
    return false;
  }

  private final StoreMetrics metrics = new StoreMetrics();
  private FaultyProxy proxy;
  private FaultyProxy secondProxy;
  private S3Store directStore;
  private S3Store proxiedStore;

  @BeforeAll
  static void startServers() throws Exception {
    server = MinioServer.startServer(serverDirectory.resolve("1"), "test", "sharded", "moved");
    secondServer = MinioServer.startServer(serverDirectory.resolve("2"), "sharded", "moved");
  }

  @AfterAll
  static void stopServers() {
    server.close();
    secondServer.close();
  }

  @BeforeEach
  void createStores() throws IOException {
    proxy = new FaultyProxy(server.getEndpoint());
    secondProxy = new FaultyProxy(secondServer.getEndpoint());
    directStore =
        createStore(
            "LINEAL_S3_ENDPOINTS",
            "sharded=" + server.getEndpoint() + ", " + secondServer.getEndpoint(),
            S3Store.Timeouts.DEFAULT);
    proxiedStore =
        createStore(
            "AWS_ENDPOINT_URL",
            proxy.getUrl(),
            new S3Store.Timeouts(Duration.ofSeconds(2), Duration.ofSeconds(30)));
    store = directStore;
    root = "s3://test/" + UUID.randomUUID();
    readMarkers(proxiedStore, root);
  }

  @AfterEach
  void closeStores() throws IOException {
    directStore.close();
    proxiedStore.close();
    proxy.close();
    secondProxy.close();
  }

  @Test
  void serverRejectsADelayedCopyOfAPutIfVersion() throws IOException {
    String uri = root + "/hint";
    store.putObject(uri, wrapText("1"));
    Map<String, String> environment = server.getEnvironment();
    environment.put("AWS_ENDPOINT_URL", proxy.getUrl());
    try (Stores stores = Stores.create(environment)) {
      readMarkers(stores, root);
      proxy.addFaults("PUT", Fault.DELAY_REQUEST);
      assertThat(stores.putIfVersion(uri, store.findObject(uri).version(), new byte[] {2}))
          .isTrue();
      assertThat(stores.putIfVersion(uri, store.findObject(uri).version(), new byte[] {3}))
          .isTrue();
    }
    assertThat(proxy.countPendingFaults()).isZero();

    proxy.forwardDelayedRequests();

    assertThat(store.readObject(uri)).containsExactly(3);
  }

  @Test
  void throttlingAndConflictsAreRetried() { // F32
    proxy.addFaults("PUT", Fault.REPLY_503, Fault.REPLY_409, Fault.REPLY_409);

    assertThat(proxiedStore.putIfAbsent(root + "/key", new byte[] {1})).isTrue();
    assertThat(store.readObject(root + "/key")).containsExactly(1);
    assertThat(metrics.getRetryCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSE_REPLY", "REPLACE_REPLY_WITH_503"})
  void writerRecognizesItsOwnObjectAfterALostReply(Fault fault) { // F31
    proxy.addFaults("PUT", fault);
    assertThat(proxiedStore.putIfAbsent(root + "/plain", new byte[] {1})).isFalse();
    proxy.addFaults("PUT", fault);

    assertThat(ConditionalWrites.claimKey(proxiedStore, root + "/key", new byte[] {1})).isTrue();
    assertThat(ConditionalWrites.claimKey(proxiedStore, root + "/key", new byte[] {2})).isFalse();
  }

  @Test
  void truncatedResponsesAreRetried() { // F25
    store.putObject(root + "/key", wrapText("abcdef"));
    proxy.addFaults("GET", Fault.TRUNCATE_REPLY);
    ByteBuffer target = ByteBuffer.allocate(4);
    proxiedStore.readRange(root + "/key", null, 1, target);
    proxy.addFaults("GET", Fault.TRUNCATE_REPLY);

    assertThat(proxiedStore.readObject(root + "/key")).asString().isEqualTo("abcdef");
    assertThat(target.array()).asString().isEqualTo("bcde");
    assertThat(metrics.getRetryCount()).isEqualTo(2);
  }

  @Test
  void corruptedUploadIsRejectedAndRepeated() {
    proxy.addFaults("PUT", Fault.CORRUPT_BODY);
    proxiedStore.putObject(root + "/key", wrapText("abc"));

    assertThat(store.readObject(root + "/key")).asString().isEqualTo("abc");
    assertThat(metrics.getRetryCount()).isEqualTo(1);
  }

  @Test
  void stalledRequestsTimeOutAndAreRetried() {
    proxy.addFaults("PUT", Fault.STALL);
    proxy.addFaults("GET", Fault.STALL);
    proxiedStore.putObject(root + "/key", wrapText("abc"));

    assertThat(proxiedStore.readObject(root + "/key")).asString().isEqualTo("abc");
    assertThat(proxy.countPendingFaults()).isZero();
  }

  @Test
  void uploadThatBlocksInWriteTimesOutAndIsRetried() {
    proxy.addFaults("PUT", Fault.STALL);
    proxiedStore.putObject(root + "/key", List.of(ByteBuffer.allocate(8 << 20)));

    assertThat(store.findObject(root + "/key").size()).isEqualTo(8 << 20);
    assertThat(metrics.getRetryCount()).isPositive();
  }

  @Test
  void cancelledReadEndsWithinItsBody() {
    store.putObject(root + "/key", List.of(ByteBuffer.allocate(LARGE_OBJECT_BYTES)));
    ByteBuffer target = ByteBuffer.allocate(LARGE_OBJECT_BYTES);
    Runnable cancelAfterFirstBytes =
        () -> {
          if (target.position() > 0) {
            throw new LinealException(ErrorCode.CANCELLED, "cancelled by the test");
          }
        };

    assertFailure(
        ErrorCode.CANCELLED,
        () ->
            Cancellation.runWithCheck(
                cancelAfterFirstBytes,
                () -> {
                  store.readRange(root + "/key", null, 0, target);
                  return target;
                }));

    assertThat(target.hasRemaining()).isTrue();
    assertThat(store.readObject(root + "/key")).hasSize(LARGE_OBJECT_BYTES);
  }

  @Test
  void laggingReadIsRepeatedBeforeItsTimeout() {
    store.putObject(root + "/key", wrapText("abcdef"));
    try (S3Store untimedStore = createStore("AWS_ENDPOINT_URL", proxy.getUrl(), NO_TIMEOUT)) {
      for (int i = 0; i < 8; i++) {
        untimedStore.readRange(root + "/key", null, 0, ByteBuffer.allocate(1));
      }
      proxy.addFaults("GET", Fault.STALL);
      ByteBuffer target = ByteBuffer.allocate(4);

      untimedStore.readRange(root + "/key", null, 1, target);

      assertThat(target.array()).asString().isEqualTo("bcde");
      assertThat(proxy.countPendingFaults()).isZero();
    }
  }

  @Test
  void laggingUploadMovesToAnotherServerAndLeavesOneObject() {
    try (S3Store shardedStore = createProxiedShardedStore()) {
      // The first requests are slow, and have to leave the detector's samples again.
      for (int i = 0; i < 20; i++) {
        shardedStore.putEquivalentObject(
            ObjectPlacement.listCandidateUris(shardedStore, i, "s3://moved/sample", ""),
            List.of(ByteBuffer.allocate(512 << 10)));
      }
      List<String> candidates =
          ObjectPlacement.listCandidateUris(shardedStore, 0, "s3://moved/a/f", "");
      proxy.addFaults("PUT", Fault.STALL);
      secondProxy.addFaults("HEAD", Fault.REPLY_503);

      String uri =
          shardedStore.putEquivalentObject(
              candidates, List.of(ByteBuffer.allocate(LARGE_OBJECT_BYTES)));

      assertThat(uri).isEqualTo(candidates.get(1));
      assertThat(proxy.countPendingFaults()).isZero();
      assertThat(listUris(shardedStore, "s3://moved/a")).containsExactly(uri);
    }
  }

  @Test
  void uploadAvoidsAServerThatDoesNotAnswer() {
    try (S3Store shardedStore = createProxiedShardedStore()) {
      List<String> candidates =
          ObjectPlacement.listCandidateUris(shardedStore, 0, "s3://moved/b/f", "");
      assertThat(listUris(shardedStore, "s3://moved/b")).isEmpty();
      proxy.addFaults("HEAD", Fault.STALL);

      String uri = shardedStore.putEquivalentObject(candidates, wrapText("abc"));

      assertThat(uri).isEqualTo(candidates.get(1));
      assertThat(shardedStore.readObject(uri)).asString().isEqualTo("abc");
    }
  }

  @Test
  void smallObjectFollowsALargeOneWithoutAProbe() {
    List<Long> probeCounts = new ArrayList<>();
    // A loaded machine can pause for longer than an upload counts as recent.
    for (int i = 0; i < 5; i++) {
      String uri = ObjectPlacement.selectUri(directStore, 0, "s3://sharded/large-" + i, "");
      directStore.putObject(uri, List.of(ByteBuffer.allocate(1 << 20)));
      long previousCount = metrics.getRequestCount(StoreMetrics.Operation.STAT);
      directStore.putEquivalentObject(
          ObjectPlacement.listCandidateUris(directStore, 0, "s3://sharded/small-" + i, ""),
          wrapText("abc"));
      probeCounts.add(metrics.getRequestCount(StoreMetrics.Operation.STAT) - previousCount);
    }

    assertThat(probeCounts).contains(0L);
  }

  @Test
  void quickServerOfABusyBucketIsPreferred() {
    List<Integer> preferredServers = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      try (S3Store shardedStore = createProxiedShardedStore()) {
        List<String> candidates =
            ObjectPlacement.listCandidateUris(shardedStore, 0, "s3://moved/d/f" + i, "");
        proxy.addFaults("HEAD", Fault.REPLY_503);

        shardedStore.putEquivalentObject(candidates, List.of(ByteBuffer.allocate(2 << 20)));

        shardedStore
            .locateObject("s3://moved/d")
            .findPreferredServer()
            .ifPresent(preferredServers::add);
      }
    }

    // A pause of a second can end one preference.
    assertThat(preferredServers).containsOnly(1);
  }

  @Test
  void uploadKeepsItsNameOnceAServerMayHaveCreatedTheObject() {
    try (S3Store shardedStore = createProxiedShardedStore()) {
      List<String> candidates =
          ObjectPlacement.listCandidateUris(shardedStore, 0, "s3://moved/c/f", "");
      // A second selection would take the other server.
      proxy.addFaults("HEAD", Fault.NONE, Fault.REPLY_503);
      secondProxy.addFaults("HEAD", Fault.REPLY_503);
      proxy.addFaults("PUT", Fault.LOSE_REPLY);

      String uri = shardedStore.putEquivalentObject(candidates, wrapText("abc"));

      assertThat(uri).isEqualTo(candidates.getFirst());
      assertThat(listUris(shardedStore, "s3://moved/c")).containsExactly(uri);
    }
  }

  @Test
  void shardedBucketWorksForAPolicyThatHidesItsMarkers() {
    try (S3Store restrictedStore =
        createStore(
            "LINEAL_S3_ENDPOINTS",
            "moved=" + proxy.getUrl() + "," + secondProxy.getUrl(),
            NO_TIMEOUT)) {
      String uri = ObjectPlacement.selectUri(restrictedStore, 0, "s3://moved/team/f", "");
      proxy.addFaults("GET", Fault.REPLY_403, Fault.REPLY_403, Fault.REPLY_403);
      secondProxy.addFaults("GET", Fault.REPLY_403, Fault.REPLY_403);
      List.of(proxy, secondProxy).forEach(shard -> shard.addFaults("PUT", Fault.REPLY_403));

      restrictedStore.putObject(uri, wrapText("abc"));

      assertThat(restrictedStore.readObject(uri)).asString().isEqualTo("abc");
      assertThat(proxy.countPendingFaults() + secondProxy.countPendingFaults()).isZero();
    }
  }

  @Test
  void copyBetweenServersIsTransferredInParts() {
    try (S3Store shardedStore = createProxiedShardedStore()) {
      String sourceUri = ObjectPlacement.selectUri(shardedStore, 0, "s3://moved/copy/source", "");
      String targetUri = ObjectPlacement.selectUri(shardedStore, 1, "s3://moved/copy/target", "");
      byte[] content = new byte[(8 << 20) + 5];
      new Random(1).nextBytes(content);
      shardedStore.putObject(sourceUri, List.of(ByteBuffer.wrap(content)));

      Store.PendingWrite write = shardedStore.prepareCopy(sourceUri, targetUri);
      shardedStore.completeWrite(write);

      assertThat(write.id()).containsOnlyOnce(",");
      assertThat(shardedStore.readObject(targetUri)).isEqualTo(content);
    }
  }

  @Test
  void emptyPageBeforeFurtherKeysIsSkipped() {
    try (S3Store proxiedStore = createStore("AWS_ENDPOINT_URL", proxy.getUrl(), NO_TIMEOUT)) {
      proxiedStore.putObject("s3://test/paged/a", wrapText("a"));

      String page = "<ListBucketResult><IsTruncated>%s</IsTruncated>%s</ListBucketResult>";
      proxy.setInterceptor(
          (header, _, _) ->
              FaultyProxy.createErrorReply(
                  200,
                  header.contains("continuation-token=next")
                      ? page.formatted(
                          false,
                          "<Contents><Key>paged/a</Key><Size>1</Size><ETag>1</ETag><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>")
                      : page.formatted(
                          true, "<NextContinuationToken>next</NextContinuationToken>")));

      assertThat(proxiedStore.listPage("s3://test/paged", null).objects()).hasSize(1);
    } finally {
      proxy.setInterceptor((_, _, _) -> null);
    }
  }

  @Test
  void errorsHaveTheirCodes() {
    proxy.addFaults("GET", Fault.REPLY_503);
    try (S3Store noRetryStore =
            createStore(
                "AWS_ENDPOINT_URL",
                proxy.getUrl(),
                new S3Store.Timeouts(Duration.ofSeconds(9), Duration.ZERO));
        S3Store deniedStore =
            createStore("AWS_SECRET_ACCESS_KEY", "incorrect", S3Store.Timeouts.DEFAULT)) {
      assertFailure(ErrorCode.STORE_UNAVAILABLE, () -> noRetryStore.readObject(root + "/key"));
      assertFailure(ErrorCode.ACCESS_DENIED, () -> deniedStore.readObject(root + "/key"));
      assertFailure(ErrorCode.INVALID_ARGUMENT, () -> store.readObject("s3://no-such-bucket/key"));
      assertFailure(
          ErrorCode.INVALID_ARGUMENT,
          () -> createStore("LINEAL_S3_ENDPOINTS", "bucket", S3Store.Timeouts.DEFAULT));
    }
  }

  @Test
  void missingBucketIsRecognized() {
    assertThatThrownBy(() -> store.listObjects("s3://no-such-bucket/directory"))
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(StoreErrors.isMissingBucket(e)).isTrue());
  }

  @Test
  void shardedBucketSpreadsPagesAndDeletesObjects() throws IOException {
    List<String> uris =
        IntStream.range(10_000, 12_300).mapToObj(i -> "s3://sharded/directory/" + i).toList();
    uris.stream()
        .gather(Gatherers.mapConcurrent(16, uri -> store.putIfAbsent(uri, new byte[1])))
        .forEach(created -> assertThat(created).isTrue());

    assertThat(store.listObjects("s3://sharded")).extracting(Store.ObjectInfo::uri).isEqualTo(uris);
    assertThat(store.listDirectory("s3://sharded").directoryUris())
        .containsExactly("s3://sharded/directory");
    assertThat(listSecondServer("directory")).hasSizeBetween(1050, 1250);
    store.deleteObjects(uris);
    assertThat(store.listObjects("s3://sharded")).isEmpty();
  }

  @Test
  void placementSelectsTheServerAndTheStartUpCheckCoversAll() throws IOException {
    String directory = "s3://sharded/placement";
    List<String> uris =
        IntStream.range(0, 6)
            .mapToObj(index -> ObjectPlacement.selectUri(store, index, directory + "/" + index, ""))
            .toList();
    uris.forEach(uri -> store.putObject(uri, wrapText("x")));
    ConditionalWrites.verifyPutIfAbsent(store, directory + "/state");

    try {
      assertThat(listSecondServer("placement"))
          .containsExactly(uris.get(1), uris.get(3), uris.get(5));
      assertThat(listSecondServer("placement/state")).hasSize(1);
      assertThat(store.listObjects(directory + "/state")).hasSize(2);
    } finally {
      store.deleteObjects(
          store.listObjects(directory).stream().map(Store.ObjectInfo::uri).toList());
    }
  }

  @Test
  void closedStoreIsUnavailable() {
    String uri = root + "/key";
    store.putObject(uri, wrapText("x"));
    directStore.close();

    assertFailure(
        ErrorCode.STORE_UNAVAILABLE, () -> store.readRange(uri, null, 0, ByteBuffer.allocate(1)));
  }

  @Test
  void listsKeysThatXmlCannotRepresent() {
    String uri = root + "/a\u0001b.csv";
    store.putObject(uri, wrapText("x"));

    assertThat(store.listObjects(root)).extracting(Store.ObjectInfo::uri).containsExactly(uri);
  }

  private S3Store createProxiedShardedStore() {
    S3Store shardedStore =
        createStore(
            "LINEAL_S3_ENDPOINTS",
            "moved=" + proxy.getUrl() + "," + secondProxy.getUrl(),
            NO_TIMEOUT);
    readMarkers(shardedStore, "s3://moved/empty");
    return shardedStore;
  }

  /** A store's first request reads a marker, which would take the fault of the tested request. */
  private static void readMarkers(Store newStore, String directoryUri) {
    newStore.listObjects(directoryUri);
  }

  /** Lists the second server's part of a directory of the sharded bucket, from its disk. */
  private static List<String> listSecondServer(String prefix) throws IOException {
    Path path = serverDirectory.resolve("2/data/sharded/" + prefix);
    try (Stream<Path> children = Files.list(path)) {
      return children
          .filter(child -> Files.exists(child.resolve("xl.meta")))
          .map(child -> "s3://sharded/" + prefix + "/" + child.getFileName())
          .sorted()
          .toList();
    }
  }

  private static List<String> listUris(Store store, String directoryUri) {
    return store.listObjects(directoryUri).stream().map(Store.ObjectInfo::uri).toList();
  }

  private S3Store createStore(String variable, String value, S3Store.Timeouts timeouts) {
    Map<String, String> environment = server.getEnvironment();
    environment.put(variable, value);
    if (isListed()) {
      environment.merge(
          "LINEAL_S3_ENDPOINTS",
          "test=" + environment.get("AWS_ENDPOINT_URL"),
          (first, second) -> first + ";" + second);
    }
    return new S3Store(environment, metrics, timeouts);
  }

  private static void assertFailure(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }
}
