package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.lineal.backup.Backup;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random histories of keyed jobs, cancellations, restarts, other writers, backups and
 * restores, and then repeats every key. A model knows which jobs the state and the warehouse each
 * have. {@code -Drestore.first_seed} and {@code -Drestore.count} select other runs.
 */
@Timeout(300)
class RandomRestoreTest {
  private static final int STEP_COUNT = 9;

  /** The values of the keys that had committed, and the pending job, at a backup. */
  private record Snapshot(String uri, Set<Integer> values, @Nullable JobStatus pendingJob) {}

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;
  private final Set<Integer> committedValues = new TreeSet<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private int lastValue;

  static LongStream streamSeeds() {
    long firstSeed = Long.getLong("restore.first_seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("restore.count", 10));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void nothingRunsOrReportsSuccessWithoutTheOperator(long seed) throws Exception {
    RandomGenerator random = new SplittableRandom(seed);
    fixture = createFixture("state");
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 0 AS id; CREATE TABLE other AS SELECT 0 AS id");
    createSnapshot(random.nextBoolean());
    for (int index = 0; index < STEP_COUNT; index++) {
      switch (random.nextInt(7)) {
        case 0 -> createSnapshot(random.nextBoolean());
        case 1 -> restartCluster();
        case 2 -> runOtherCluster();
        case 3 ->
            fixture.runJob(
                "INSERT INTO other SELECT 1; CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2100-01-01 00:00:00')");
        default -> runKey(++lastValue);
      }
      assertThat(fixture.listMismatches()).isEmpty();
    }
    Snapshot snapshot = snapshots.get(random.nextInt(snapshots.size()));
    // The five kinds of restores take turns.
    int kind = (int) (seed % 5);
    boolean restoresState = kind <= 2;
    boolean restoresWarehouse = kind == 0 || kind >= 3;
    String name = restoresState ? Backup.STATE : Backup.WAREHOUSE;
    if (kind == 0) {
      fixture.restoreBackup(snapshot.uri());
    } else if (kind % 2 == 1) {
      fixture.restoreBackup(snapshot.uri(), name);
    } else {
      fixture.copyFromBackup(snapshot.uri(), name);
    }
    // The evidence must outlast a term in which nobody looks at it.
    fixture.startCoordinator();
    restartCluster();

    if (kind == 0) {
      checkCompleteRestore(snapshot);
    } else {
      checkPartialRestore(snapshot, restoresWarehouse, kind % 2 == 0);
    }
  }

  /** The counter deletes its old marks, and its last ones still show both kinds of restore. */
  @ParameterizedTest
  @ValueSource(strings = {Backup.STATE, Backup.WAREHOUSE})
  void counterStaysBounded(String name) throws Exception {
    fixture = createFixture("state");
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 0 AS id");
    runKey(++lastValue);
    createSnapshot(false);
    for (int index = 0; index < 200; index++) {
      fixture.runJob("CREATE NAMESPACE n" + index);
    }
    assertThat(directory.resolve("warehouse/.lineal-counters").toFile().list())
        .hasSizeBetween(128, 161);
    runKey(++lastValue);
    restartCluster();
    assertThat(fixture.listMismatches()).isEmpty();

    fixture.copyFromBackup(snapshots.getFirst().uri(), name);
    fixture.startCluster();

    checkPartialRestore(snapshots.getFirst(), name.equals(Backup.WAREHOUSE), true);
  }

  @Test
  void movedStateIsNoMismatch() throws Exception {
    fixture = createFixture("state");
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 0 AS id");
    runKey(1);
    fixture.stopCluster();
    Files.move(directory.resolve("state"), directory.resolve("moved"));
    fixture.roots.put(Backup.STATE, Uris.convertToUri(directory.resolve("moved")));
    fixture.startCluster();

    assertThat(submitKey(1).attached()).isTrue();
    runKey(2);
    assertThat(fixture.listMismatches()).isEmpty();
    assertRows(Set.of(1, 2));
  }

  private void checkCompleteRestore(Snapshot snapshot) {
    assertThat(fixture.listMismatches()).isEmpty();
    Set<Integer> values = new TreeSet<>(committedValues);
    if (snapshot.pendingJob() != null) {
      fixture.waitForSuccess(snapshot.pendingJob());
      values.add(-1);
    }
    for (int value : committedValues) {
      assertThat(submitKey(value).attached()).isEqualTo(snapshot.values().contains(value));
      fixture.waitForSuccess(submitKey(value));
    }
    assertRows(values);
  }

  private void checkPartialRestore(Snapshot snapshot, boolean restoresWarehouse, boolean isCopied) {
    Set<Integer> storedValues = restoresWarehouse ? snapshot.values() : committedValues;
    JobStatus cancelledJob = restoresWarehouse ? null : snapshot.pendingJob();
    if (cancelledJob != null) {
      fixture.waitForSuspension(cancelledJob.jobId());
    }
    // A copy of the state cannot be told from the original if nothing has happened since.
    boolean hasMismatch = !fixture.listMismatches().isEmpty();
    assertThat(hasMismatch || (isCopied && committedValues.equals(snapshot.values()))).isTrue();
    for (int value : committedValues) {
      try {
        assertThat(submitKey(value).attached()).isTrue();
        assertThat(storedValues).contains(value);
      } catch (LinealException e) {
        assertThat(hasMismatch).isTrue();
        assertThat(e.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      }
    }
    assertRows(storedValues);

    if (cancelledJob != null) {
      fixture.cancelSuspendedJob(cancelledJob.jobId());
    }
    if (hasMismatch) {
      fixture.acceptMismatches();
    }
    for (int value : committedValues) {
      if (!storedValues.contains(value)) {
        assertThatThrownBy(() -> submitKey(value)).hasMessageContaining("lacks its commit");
      } else if (!isCopied || snapshot.values().contains(value)) {
        // By accepting a copied state, the operator gives up the keys that it lacks.
        assertThat(submitKey(value).attached()).isTrue();
      }
    }
    fixture.waitForSuccess(submitKey(++lastValue));
    assertRows(Sets.union(storedValues, Set.of(lastValue)));
    assertThat(fixture.listMismatches()).isEmpty();
  }

  /** A pending job is cancelled after the backup. */
  private void createSnapshot(boolean hasPendingJob) throws InterruptedException {
    JobStatus job = null;
    if (hasPendingJob) {
      fixture.stopCluster();
      fixture.startCoordinator();
      job = fixture.submitJob("INSERT INTO t SELECT -1", null);
    }
    snapshots.add(
        new Snapshot(fixture.createBackup((_, _) -> {}), Set.copyOf(committedValues), job));
    if (job != null) {
      fixture.getService().cancelJob(job.jobId());
      fixture.startWorker();
    }
  }

  private void runOtherCluster() throws InterruptedException {
    try (BackupFixture other = createFixture("other-state")) {
      other.startCluster();
      other.waitForSuccess(other.submitJob("INSERT INTO other SELECT 2", "other-" + ++lastValue));
    }
  }

  private void restartCluster() throws InterruptedException {
    fixture.stopCluster();
    fixture.startCluster();
  }

  private void runKey(int value) {
    fixture.waitForSuccess(submitKey(value));
    committedValues.add(value);
  }

  private JobStatus submitKey(int value) {
    return fixture.submitJob("INSERT INTO t SELECT " + value, "key-" + value);
  }

  private void assertRows(Set<Integer> values) {
    assertThat(fixture.queryRows("SELECT id FROM t WHERE id <> 0 ORDER BY id"))
        .isEqualTo(values.stream().sorted().map(List::of).toList().toString());
  }

  private BackupFixture createFixture(String stateName) {
    return new BackupFixture(
        directory.resolve("files-of-" + stateName),
        Map.of(),
        Uris.convertToUri(directory.resolve(stateName)),
        Uris.convertToUri(directory.resolve("warehouse")));
  }
}
