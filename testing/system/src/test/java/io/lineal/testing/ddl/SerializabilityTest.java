package io.lineal.testing.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Interleaves the plannings and commits of random jobs. The oracle tries every serial order of the
 * committed jobs, and needs one in which each reads the same rows, and the same rows remain.
 */
class SerializabilityTest extends CatalogFixture {
  private static final int HISTORY_COUNT = Integer.getInteger("history.count", 25);
  private static final int JOB_COUNT = 6;
  private static final int TABLE_COUNT = 3;
  private static final int ALL_DAYS = 0;
  private static final String SNAPSHOT_ISOLATION =
      "TBLPROPERTIES ('write.delete.isolation-level' = 'snapshot', 'write.update.isolation-level' = 'snapshot', 'write.merge.isolation-level' = 'snapshot')";

  /** {@code writer} is the bit of a job, and {@code observed} the sum of those that it has read. */
  private record Row(int table, int day, long writer, long observed) {}

  private record Range(int table, int day) {
    boolean contains(Row row) {
      return row.table() == table && (day == ALL_DAYS || row.day() == day);
    }

    String formatScan() {
      return "SELECT writer FROM t" + table + (day == ALL_DAYS ? "" : " WHERE day = " + day);
    }
  }

  private enum Mode {
    APPEND,
    OVERWRITE_PARTITION,
    OVERWRITE
  }

  private record Write(int table, int day, Mode mode) {}

  private record Job(long writer, List<Range> reads, List<Write> writes) {
    List<Long> readWriters(Set<Row> rows) {
      return reads.stream()
          .map(range -> rows.stream().filter(range::contains).mapToLong(Row::writer).sum())
          .toList();
    }

    void applyWrites(Set<Row> rows, List<Long> sums) {
      for (Write write : writes) {
        if (write.mode() != Mode.APPEND) {
          rows.removeIf(
              new Range(write.table(), write.mode() == Mode.OVERWRITE ? ALL_DAYS : write.day())
                  ::contains);
        }
        rows.add(new Row(write.table(), write.day(), writer, sums.stream().reduce(0L, Long::sum)));
      }
    }

    String formatScript() {
      String query =
          reads.isEmpty()
              ? "SELECT 0L AS observed"
              : reads.stream()
                  .map(Range::formatScan)
                  .collect(
                      Collectors.joining(
                          " UNION ALL ",
                          "SELECT coalesce(sum(writer), 0) AS observed FROM (",
                          ")"));
      StringBuilder script = new StringBuilder("CREATE TEMPORARY VIEW input AS " + query);
      for (Write write : writes) {
        String template =
            switch (write.mode()) {
              case APPEND -> "; INSERT INTO t%d SELECT %dL, observed, %d FROM input";
              case OVERWRITE -> "; INSERT OVERWRITE t%d SELECT %dL, observed, %d FROM input";
              case OVERWRITE_PARTITION ->
                  "; INSERT OVERWRITE t%1$d PARTITION (day = %3$d) SELECT %2$dL, observed FROM input";
            };
        script.append(template.formatted(write.table(), writer, write.day()));
      }
      return script.toString();
    }
  }

  private record PlannedJob(
      List<Long> sums, CountDownLatch release, CompletableFuture<String> error) {}

  private static final class Counts {
    int commits;
    int cyclicRefusals;
    int acyclicRefusals;
    final List<Integer> cyclicSeeds = new ArrayList<>();
  }

  @Test
  void committedJobsHaveASerialOrder() {
    Counts counts = new Counts();
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      runHistory(seed, "", counts);
    }

    System.out.printf(
        "%d commits, %d refusals of cyclic histories, %d of acyclic ones%n",
        counts.commits, counts.cyclicRefusals, counts.acyclicRefusals);
    assertThat(counts.cyclicSeeds).isEmpty();
    assertThat(counts.cyclicRefusals).isPositive();
    assertThat(counts.acyclicRefusals).isLessThanOrEqualTo(counts.commits / 30);
  }

  @Test
  void oracleFindsACycleUnderSnapshotIsolation() {
    Counts counts = new Counts();
    for (int seed = 0; seed < HISTORY_COUNT && counts.cyclicSeeds.isEmpty(); seed++) {
      runHistory(seed, SNAPSHOT_ISOLATION, counts);
    }

    assertThat(counts.cyclicSeeds).isNotEmpty();
  }

  private void runHistory(int seed, String properties, Counts counts) {
    createNamespace();
    runJob(
        formatForTables(
            "CREATE TABLE t%1$d (writer BIGINT, observed BIGINT, day INT) PARTITIONED BY (day) "
                + properties,
            "; "));
    Random random = new Random(seed * 7919L);
    // A job's first event is its planning, and its second one its commit.
    List<Job> events = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      events.addAll(Collections.nCopies(2, generateJob(random, 1L << index)));
    }
    Collections.shuffle(events, random);
    Set<Row> rows = new HashSet<>();
    Map<Job, PlannedJob> plannedJobs = new HashMap<>();
    Map<Job, List<Long>> sumsByJob = new HashMap<>();
    for (Job job : events) {
      PlannedJob planned = plannedJobs.get(job);
      if (planned == null) {
        plannedJobs.put(job, planJob(job, rows));
        continue;
      }
      planned.release().countDown();
      String error = planned.error().join();
      Set<Row> newRows = new HashSet<>(rows);
      job.applyWrites(newRows, planned.sums());
      sumsByJob.put(job, planned.sums());
      boolean isSerializable = hasSerialOrder(sumsByJob, newRows);
      if (error.isEmpty()) {
        rows = newRows;
        counts.commits++;
        if (!isSerializable) {
          counts.cyclicSeeds.add(seed);
        }
        continue;
      }
      sumsByJob.remove(job);
      // Any other conflict is the rule for one table: the job has read its own, changed target.
      if (error.contains("no serial order")) {
        counts.cyclicRefusals += isSerializable ? 0 : 1;
        counts.acyclicRefusals += isSerializable ? 1 : 0;
      }
    }
    assertThat(
            readRows(
                formatForTables("SELECT %1$d, day, writer, observed FROM t%1$d", " UNION ALL ")))
        .as("Seed %d", seed)
        .containsExactlyInAnyOrderElementsOf(
            rows.stream()
                .map(
                    row ->
                        "%d|%d|%d|%d"
                            .formatted(row.table(), row.day(), row.writer(), row.observed()))
                .toList());
  }

  private static String formatForTables(String template, String separator) {
    return IntStream.range(0, TABLE_COUNT)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(separator));
  }

  private static Job generateJob(Random random, long writer) {
    List<Range> reads = new ArrayList<>();
    for (int count = List.of(0, 1, 1, 1, 1, 2).get(random.nextInt(6)); count > 0; count--) {
      reads.add(new Range(random.nextInt(TABLE_COUNT), random.nextInt(3)));
    }
    List<Write> writes = new ArrayList<>();
    int firstTable = random.nextInt(TABLE_COUNT);
    // The second statement would read the row of the first.
    boolean mayWriteTwice =
        reads.stream().noneMatch(range -> range.table() == (firstTable + 1) % TABLE_COUNT);
    for (int offset = random.nextInt(3) == 0 && mayWriteTwice ? 1 : 0; offset >= 0; offset--) {
      Mode mode = random.nextInt(3) > 0 ? Mode.APPEND : Mode.values()[1 + random.nextInt(2)];
      writes.add(new Write((firstTable + offset) % TABLE_COUNT, 1 + random.nextInt(2), mode));
    }
    return new Job(writer, reads, writes);
  }

  /** Returns once the job has pinned its inputs. Its result is the conflict's message, or "". */
  private PlannedJob planJob(Job job, Set<Row> rows) {
    CountDownLatch release = new CountDownLatch(1);
    CompletableFuture<String> planning = new CompletableFuture<>();
    Runnable pause =
        () -> {
          planning.complete("");
          Uninterruptibles.awaitUninterruptibly(release);
        };
    CompletableFuture<String> error =
        CompletableFuture.supplyAsync(
            () -> runPausedJob(job, pause), Thread.ofPlatform().daemon()::start);
    CompletableFuture.anyOf(planning, error).join();
    return new PlannedJob(job.readWriters(rows), release, error);
  }

  private String runPausedJob(Job job, Runnable pause) {
    try {
      runAroundAction(job.formatScript(), pause);
      return "";
    } catch (LinealException e) {
      assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
      return e.getMessage();
    }
  }

  private static boolean hasSerialOrder(Map<Job, List<Long>> sumsByJob, Set<Row> expectedRows) {
    return Collections2.permutations(sumsByJob.keySet()).stream()
        .anyMatch(
            order -> {
              Set<Row> rows = new HashSet<>();
              for (Job job : order) {
                if (!job.readWriters(rows).equals(sumsByJob.get(job))) {
                  return false;
                }
                job.applyWrites(rows, sumsByJob.get(job));
              }
              return rows.equals(expectedRows);
            });
  }
}
