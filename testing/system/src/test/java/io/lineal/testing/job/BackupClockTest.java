package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.MinioServer;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.testsupport.Slow;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backs up directories whose stores have different clocks. */
@Slow
@Timeout(240)
class BackupClockTest {
  /** A root is listed to check it, to copy it, and then before and after the cut. */
  private static final int LISTING_AFTER_CUT = 4;

  private static final String EXTERNAL_URI = "s3://lake/external";

  @TempDir private Path directory;

  /** The table a is local, and the table e is on an S3 server. */
  @ParameterizedTest
  @CsvSource({
    "-PT1H, 1,    true,  a, e",
    "PT1H,  1,    true,  e, a",
    "-PT1H, 1000, true,  a, e",
    "-PT1H, 1,    false, a, e"
  })
  void backupHasNoCommitWithoutAnEarlierOne(
      Duration offset, long resolutionMillis, boolean mayWrite, String first, String second)
      throws Exception {
    String warehouseUri = getUri("warehouse");
    try (MinioServer minio = MinioServer.startServer(directory.resolve("minio"), "lake");
        BackupFixture fixture =
            new BackupFixture(directory, minio.getEnvironment(), getUri("state"), warehouseUri)) {
      fixture.roots.put(Backup.INCLUDE_PREFIX + 1, EXTERNAL_URI);
      fixture.startCluster();
      runJob(fixture, "CREATE TABLE a AS SELECT 1 AS id; CREATE TABLE e AS SELECT 1 AS id");
      AtomicInteger listingCount = new AtomicInteger();
      Store store =
          BackupFixture.listenToStore(
              shiftClock(
                  fixture.store,
                  millis -> (millis + offset.toMillis()) / resolutionMillis * resolutionMillis),
              (methodName, uri) -> {
                if (!mayWrite && methodName.startsWith("put") && uri.startsWith(EXTERNAL_URI)) {
                  throw new LinealException(ErrorCode.ACCESS_DENIED, "Cannot write " + uri);
                }
                int listingNumber = uri.equals(warehouseUri) ? listingCount.incrementAndGet() : 0;
                if (listingNumber == LISTING_AFTER_CUT - 1) {
                  runJob(fixture, "INSERT INTO %s SELECT 1".formatted(first));
                } else if (listingNumber == LISTING_AFTER_CUT) {
                  runJob(fixture, "INSERT INTO %s SELECT 2".formatted(first));
                  runJob(fixture, "INSERT INTO %s SELECT 2".formatted(second));
                }
              });

      Backup.createBackup(store, fixture.roots, getUri("backup"));

      assertThat(listingCount).hasValueGreaterThanOrEqualTo(LISTING_AFTER_CUT);
      assertThat(fixture.store.listObjects(EXTERNAL_URI))
          .noneMatch(object -> object.uri().contains("/.lineal-clock-"));
      fixture.restoreBackup(getUri("backup"));
      fixture.startCluster();
      String sql = "SELECT max(a.id), max(e.id), count(*) FROM a, iceberg.`%s/e` e";
      // The log precedes or follows both commits too, so no job repeats one of them.
      assertThat(fixture.queryRows(sql.formatted(EXTERNAL_URI))).isIn("[[1, 1, 2]]", "[[2, 2, 6]]");
    }
  }

  /** The state's server gets a write before each reading of any clock, like a busy job log. */
  @ParameterizedTest
  @CsvSource({"first, second", "second, first"})
  void writesToTheServerOfTheStateRepeatNoCut(String stateBucket, String otherBucket)
      throws Exception {
    try (MinioServer first = MinioServer.startServer(directory.resolve("first"), "first");
        MinioServer second = MinioServer.startServer(directory.resolve("second"), "second")) {
      Map<String, String> environment = first.getEnvironment();
      environment.put(
          "LINEAL_S3_ENDPOINTS", "second=" + second.getEnvironment().get("AWS_ENDPOINT_URL"));
      String stateUri = "s3://%s/state".formatted(stateBucket);
      try (BackupFixture fixture =
          new BackupFixture(
              directory, environment, stateUri, "s3://%s/warehouse".formatted(otherBucket))) {
        fixture.startCluster();
        fixture.runJob("CREATE TABLE a AS SELECT 1 AS id");
        fixture.stopCluster();
        AtomicInteger writeCount = new AtomicInteger();

        fixture.createBackup(
            (methodName, uri) -> {
              if (methodName.startsWith("put") && uri.contains("/.lineal-clock-")) {
                fixture.store.putObject(
                    stateUri + "/object-" + writeCount.incrementAndGet(), List.of());
              }
            });

        // An attempt has about 8 readings. All 50 attempts would have 400.
        assertThat(writeCount).hasValueBetween(1, 100);
      }
    }
  }

  private static void runJob(BackupFixture fixture, String sql) {
    JobRequest request = new JobRequest(sql, Map.of("e", EXTERNAL_URI + "/e"), null);
    fixture.waitForSuccess(fixture.getService().submitJob(request));
  }

  /** Applies {@code clock} to the modification times of all S3 objects. */
  private static Store shiftClock(Store delegate, LongUnaryOperator clock) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            return shiftTimes(method.invoke(delegate, arguments), clock);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private static Object shiftTimes(Object result, LongUnaryOperator clock) {
    return switch (result) {
      case Store.ObjectInfo(String uri, long size, String version, long millis)
          when uri.startsWith("s3://") ->
          new Store.ObjectInfo(uri, size, version, clock.applyAsLong(millis));
      case Store.DirectoryListing listing ->
          new Store.DirectoryListing(
              listing.objects().stream()
                  .map(object -> (Store.ObjectInfo) shiftTimes(object, clock))
                  .toList(),
              listing.directoryUris());
      case List<?> values -> values.stream().map(value -> shiftTimes(value, clock)).toList();
      case null, default -> result;
    };
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
