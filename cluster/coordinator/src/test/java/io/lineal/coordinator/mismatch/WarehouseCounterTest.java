package io.lineal.coordinator.mismatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.Mismatch;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.log.FencedLog;
import io.lineal.table.catalog.CounterMarks;
import io.lineal.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs counters on a real log, with a warehouse whose requests fail or apply late. */
class WarehouseCounterTest {
  private static final String WAREHOUSE = "s3://lake/warehouse";
  private static final StateLayout LAYOUT = new StateLayout("s3://lake/state");

  private record Term(FencedLog log, WarehouseCounter counter) {}

  private final Store store = new MemoryStore();
  private final Set<String> names = new HashSet<>();
  private final List<Runnable> delayedUpdates = new ArrayList<>();
  private boolean delaysUpdates;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {4, 128})
  void failoversAndLateRequestsAreNoMismatch(int retainedCount) {
    Random random = new Random(retainedCount);
    List<Term> terms = new ArrayList<>(List.of(startTerm(retainedCount)));
    for (int step = 0; step < 1500; step++) {
      Term leader = terms.getLast();
      switch (random.nextInt(20)) {
        case 0 -> terms.add(startTerm(retainedCount));
        case 1 -> terms.get(random.nextInt(terms.size())).counter().incrementCounter("deposed");
        case 2 -> {
          delaysUpdates = true;
          assertThatThrownBy(() -> leader.counter().incrementCounter("late")).hasMessage("Timeout");
          delaysUpdates = false;
        }
        case 3 -> {
          if (!delayedUpdates.isEmpty()) {
            delayedUpdates.remove(random.nextInt(delayedUpdates.size())).run();
          }
        }
        default -> runJob(leader, "job-" + step);
      }
      assertThat(terms.getLast().counter().findMismatches()).as("step " + step).isEmpty();
    }
    assertThat(names).hasSizeLessThan(2 * retainedCount + 10);
  }

  /** Later increments must not hide the gap. */
  @ParameterizedTest
  @ValueSource(ints = {4, 128})
  void findsARestoreBesideARunningLeader(int retainedCount) {
    Term leader = startTerm(retainedCount);
    IntStream.range(0, 300).forEach(index -> runJob(leader, "earlier-" + index));
    Set<String> backup = Set.copyOf(names);
    runJob(leader, "lost");
    names.clear();
    names.addAll(backup);
    IntStream.range(0, 300).forEach(index -> runJob(leader, "later-" + index));

    List<String> lostJobIds = new ArrayList<>();
    assertThat(startTerm(retainedCount).counter().acceptMismatches(lostJobIds::add))
        .map(Mismatch::kind)
        .containsExactly(Mismatch.Kind.OLDER_WAREHOUSE);
    assertThat(lostJobIds).containsExactly("lost");
    assertThat(startTerm(retainedCount).counter().findMismatches()).isEmpty();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A REST catalog replaces all properties of a namespace without a lock, and another cluster or engine updates those of the default namespace during a job's [counter update](operations.md#mismatches)",
      effect =
          "Keys wait after a false `OLDER_WAREHOUSE`, and that job's key then fails with `COMMIT_CONFLICT`. Give each cluster its own `?namespace=`")
  @ExpectedToFail(
      value = "The properties are those of a restore to the time before the mark",
      withExceptions = AssertionError.class)
  void staleUpdateOfAnotherWriterIsNoMismatch() {
    Term leader = startTerm(4);
    Set<String> staleNames = Set.copyOf(names);
    runJob(leader, "job");

    names.retainAll(staleNames);

    assertThat(leader.counter().findMismatches()).isEmpty();
  }

  @Test
  void incrementSendsAboutOneRequestToTheWarehouse() {
    Term leader = startTerm(128);

    IntStream.range(0, 320).forEach(index -> runJob(leader, "job-" + index));

    assertThat(requestCount).isEqualTo(330);
  }

  private static void runJob(Term leader, String jobId) {
    leader.log().appendEntry(new byte[1]);
    leader.counter().incrementCounter(jobId);
  }

  private Term startTerm(int retainedCount) {
    FencedLog log = new FencedLog(store, LAYOUT.getLogDirectory(), UUID.randomUUID().toString());
    log.readUpdate();
    assertThat(log.takeOver(new byte[0])).isTrue();
    CounterMarks marks =
        new CounterMarks() {
          @Override
          public Set<String> listNames() {
            requestCount++;
            return Set.copyOf(names);
          }

          @Override
          public void updateNames(Collection<String> addedNames, Collection<String> removedNames) {
            requestCount++;
            Runnable update =
                () -> {
                  names.addAll(addedNames);
                  removedNames.forEach(names::remove);
                };
            if (delaysUpdates) {
              delayedUpdates.add(update);
              throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Timeout");
            }
            update.run();
          }

          @Override
          public int getRetainedCount() {
            return retainedCount;
          }
        };
    return new Term(
        log, new WarehouseCounter(WAREHOUSE, new StateCounters(store, LAYOUT, log), marks));
  }
}
