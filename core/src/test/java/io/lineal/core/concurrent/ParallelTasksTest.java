package io.lineal.core.concurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ParallelTasksTest {
  @Test
  void failureIsThrownAfterAllStartedTasksHaveEnded() {
    CompletableFuture<Boolean> secondTaskStart = new CompletableFuture<>();
    AtomicBoolean hasSecondTaskEnded = new AtomicBoolean();
    List<Supplier<Boolean>> tasks =
        List.of(
            () -> {
              secondTaskStart.join();
              throw new IllegalStateException("first task");
            },
            () -> {
              secondTaskStart.complete(true);
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, 200, TimeUnit.MILLISECONDS)
                  .join();
              return hasSecondTaskEnded.getAndSet(true);
            });

    assertThatThrownBy(() -> ParallelTasks.mapAll(tasks, 2, Supplier::get))
        .hasMessage("first task");
    assertThat(hasSecondTaskEnded).isTrue();
  }
}
