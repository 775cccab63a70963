package io.lineal.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.MemoryStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs several writers under seeded schedules. Any store request can fail before or after it takes
 * effect, be applied late, or pause while other writers run whole operations.
 */
class FencedLogScheduleTest {
  private static final int SCHEDULE_COUNT = Integer.getInteger("lineal.log.schedules", 2000);

  @Test
  void everyWriterSeesAPrefixOfOneHistory() {
    int takeoverCount = 0;
    for (int seed = 0; seed < SCHEDULE_COUNT; seed++) {
      try {
        takeoverCount += new Schedule(seed).runSchedule();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("Seed " + seed + " failed", e);
      }
    }
    assertThat(takeoverCount).isGreaterThan(3 * SCHEDULE_COUNT);
  }

  private static final class Schedule extends ForwardingStore {
    private final Random random;
    private final List<Writer> writers = new ArrayList<>();
    private final List<Runnable> delayedRequests = new ArrayList<>();
    private final Set<Long> epochs = new HashSet<>();
    private String longestHistory = "";
    private int lastPayload;
    private boolean injectsFaults = true;

    Schedule(int seed) {
      super(new MemoryStore());
      random = new Random(seed);
      IntStream.range(0, 4).forEach(i -> writers.add(new Writer("writer" + i)));
    }

    int runSchedule() {
      IntStream.range(0, 100).forEach(_ -> runAnyWriter());
      injectsFaults = false;
      Writer last = new Writer("last");
      last.readUpdate();
      assertThat(last.history).isEqualTo(longestHistory);
      assertThat(last.log.takeOver(new byte[0])).isTrue();
      return epochs.size();
    }

    /** Each deletion can fail or be delayed by itself. */
    @Override
    public void deleteObjects(List<String> uris) {
      uris.forEach(uri -> super.deleteObjects(List.of(uri)));
    }

    @Override
    protected <T> T runRequest(String uri, Supplier<T> request) {
      Runnable action =
          () -> {
            var _ = request.get();
          };
      int choice = injectsFaults ? random.nextInt(40) : -1;
      switch (choice) {
        case 0 -> delayedRequests.add(action);
        case 1 -> action.run();
        case 2, 3 -> IntStream.range(0, random.nextInt(12)).forEach(_ -> runAnyWriter());
        case 4 -> {
          if (!delayedRequests.isEmpty()) {
            delayedRequests.remove(random.nextInt(delayedRequests.size())).run();
          }
        }
        default -> {}
      }
      if (choice == 0 || choice == 1) {
        throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Injected failure for " + uri);
      }
      return request.get();
    }

    private void runAnyWriter() {
      Writer writer = writers.get(random.nextInt(writers.size()));
      if (writer.isRunning) {
        return;
      }
      writer.isRunning = true;
      try {
        writer.runOperation();
      } catch (FencedException e) {
        writer.unresolvedPayload = null;
      } catch (LinealException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
      }
      writer.isRunning = false;
    }

    private final class Writer {
      final FencedLog log;
      String history = "";
      @Nullable String unresolvedPayload;
      boolean isRunning;

      Writer(String id) {
        log = new FencedLog(Schedule.this, "s3://bucket/log", id);
      }

      void runOperation() {
        int choice = random.nextInt(4);
        if (log.isLeader() && choice == 0) {
          log.writeSnapshot(history.getBytes(StandardCharsets.UTF_8)).run();
        } else if (log.isLeader()) {
          unresolvedPayload = unresolvedPayload != null ? unresolvedPayload : ++lastPayload + ",";
          log.appendEntry(unresolvedPayload.getBytes(StandardCharsets.UTF_8));
          setHistory(history + unresolvedPayload);
          unresolvedPayload = null;
        } else if (choice < 2) {
          readUpdate();
        } else {
          takeOver();
        }
      }

      void takeOver() {
        String earlierHistory = longestHistory;
        if (log.takeOver(new byte[0])) {
          assertThat(epochs.add(log.getEpoch())).isTrue();
          assertThat(history).startsWith(earlierHistory);
        }
      }

      void readUpdate() {
        String earlierHistory = longestHistory;
        FencedLog.Update update = log.readUpdate();
        String base =
            update.snapshot() == null
                ? history
                : new String(update.snapshot().readBytes(), StandardCharsets.UTF_8);
        setHistory(
            base
                + update.entries().stream()
                    .map(entry -> new String(entry.readBytes(), StandardCharsets.UTF_8))
                    .collect(Collectors.joining()));
        assertThat(history).startsWith(earlierHistory);
      }

      void setHistory(String newHistory) {
        history = newHistory;
        if (!longestHistory.startsWith(history)) {
          assertThat(history).startsWith(longestHistory);
          longestHistory = history;
        }
      }
    }
  }
}
