package io.lineal.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A guard that runs inside another's step finds what a leader's death at that point leaves. */
@Timeout(60)
class HeapExhaustionGuardTest {
  @TempDir Path directory;

  @Test
  void nextLeaderFailsAStepThatEndedInAFullHeap() {
    try (Stores store = Stores.create()) {
      createGuard(store, () -> false)
          .runStep(
              "EXPORT",
              () -> {
                while (Files.notExists(directory.resolve("marker"))) {
                  Thread.onSpinWait();
                }
                return assertThatThrownBy(() -> runOnNextLeader(store))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY)
                    .hasMessageContaining("during EXPORT");
              });

      assertThat(runOnNextLeader(store)).as("after the step has survived").isTrue();
    }
  }

  @Test
  void nextLeaderRepeatsAStepThatEndedForAnotherReason() {
    Semaphore checks = new Semaphore(0);
    BooleanSupplier heapCheck =
        () -> {
          checks.release();
          return true;
        };
    try (Stores store = Stores.create()) {
      createGuard(store, heapCheck)
          .runStep(
              "EXPORT",
              () -> {
                checks.acquireUninterruptibly(2);
                return assertThat(runOnNextLeader(store)).isTrue();
              });
    }
  }

  private boolean runOnNextLeader(Stores store) {
    return createGuard(store, () -> true).runStep("EXPORT", () -> true);
  }

  private HeapExhaustionGuard createGuard(Stores store, BooleanSupplier heapCheck) {
    return new HeapExhaustionGuard(
        store, Uris.convertToUri(directory.resolve("marker")), heapCheck);
  }
}
