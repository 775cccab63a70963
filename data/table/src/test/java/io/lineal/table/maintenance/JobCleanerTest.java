package io.lineal.table.maintenance;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.TestWarehouse;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cleans a job with tables in two buckets, one of which fails. */
class JobCleanerTest {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(40).toNanos();

  private final Store store = new MemoryStore();
  private final List<TableTarget> targets =
      Stream.of("s3://a", "s3://b").map(this::stageTable).toList();
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(strings = {"s3://a", "s3://b"})
  void failingLocationDoesNotHoldUpTheOthers(String failingBucket) {
    JobCleaner cleaner = createCleaner(failingBucket);

    assertFailure(
        ErrorCode.STORE_UNAVAILABLE, "Injected", () -> cleaner.cleanTables(describeJob("j")));

    assertThat(store.listObjects(failingBucket)).hasSize(1);
    assertThat(
            new TestWarehouse(store, failingBucket)
                .listFiles(failingBucket.equals("s3://a") ? "s3://b" : "s3://a"))
        .isEmpty();
  }

  @Test
  void jobsOfAnUnreachableBucketDoNotEachWaitForItsTimeout() {
    JobCleaner cleaner = createCleaner("s3://a");

    for (String jobId : List.of("j", "k", "l")) {
      assertFailure(ErrorCode.STORE_UNAVAILABLE, "", () -> cleaner.cleanTables(describeJob(jobId)));
    }
    assertThat(nowNanos).isEqualTo(TIMEOUT_NANOS);

    nowNanos += TIMEOUT_NANOS;
    assertFailure(
        ErrorCode.STORE_UNAVAILABLE, "Injected", () -> cleaner.cleanTables(describeJob("j")));
  }

  @Test
  void fileOfAnotherJobWithTheSameNameProtectsNoStagedFile() {
    TestWarehouse warehouse = new TestWarehouse(store, "s3://c");
    TableTarget target = warehouse.planWrite(APPEND);
    String committedJobId = "20270101-000000000-aaaaaaaaaa";
    String killedJobId = "20270101-000000000-bbbbbbbbbb";
    DataFile file = warehouse.stageFile(target, committedJobId, 1);
    warehouse.commitFiles(target, committedJobId, file);
    String stagedUri = file.uri().replace(committedJobId, killedJobId);
    store.putIfAbsent(stagedUri, new byte[1]);

    warehouse.cleanJob(killedJobId, List.of(target), List.of());

    assertThat(store.findObject(stagedUri)).isNull();
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  private TableTarget stageTable(String bucket) {
    TestWarehouse warehouse = new TestWarehouse(store, bucket);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.stageFile(target, "j", 1);
    return target;
  }

  private JobCleaner createCleaner(String failingBucket) {
    Store failingStore =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  if (arguments[0].toString().startsWith(failingBucket)) {
                    nowNanos += TIMEOUT_NANOS;
                    throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Injected timeout");
                  }
                  return method.invoke(store, arguments);
                });
    return new JobCleaner(failingStore, () -> nowNanos);
  }

  private JobCleaner.Job describeJob(String jobId) {
    return new JobCleaner.Job(
        jobId,
        targets,
        List.of(),
        List.of(JobLayout.getTransactionDirectory(targets.getLast(), jobId, 0)),
        JobCleaner.LogState.UNINTERRUPTED,
        true);
  }
}
