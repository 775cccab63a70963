package io.lineal.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BodyBudgetTest {
  @Test
  void onlyALargeBodyWaitsForAFullBudget() throws Exception {
    BodyBudget budget = new BodyBudget(512 << 20);
    List<String> served = Collections.synchronizedList(new ArrayList<>());
    FutureTask<Boolean> second =
        new FutureTask<>(
            () -> {
              budget.runRequest(1 << 20, () -> served.add("second"));
              return true;
            });

    budget.runRequest(Long.MAX_VALUE, () -> serveBeside(budget, second, served));

    second.get();
    assertThat(served).containsExactly("small", "second");
  }

  @Test
  void stalledUploadsOfATokenAreBoundedAndStopNoOtherToken() throws IOException {
    BodyBudget budget = new BodyBudget(512 << 20, 1000);
    ByteArrayOutputStream disk = new ByteArrayOutputStream();
    try (OutputStream stalled = budget.limitFile("a", disk);
        OutputStream excess = budget.limitFile("a", disk);
        OutputStream other = budget.limitFile("b", disk)) {
      stalled.write(new byte[900]);
      assertThatThrownBy(() -> excess.write(new byte[200])).hasMessageContaining("token 'a'");
      other.write(new byte[900]);
    }
    try (OutputStream later = budget.limitFile("a", disk)) {
      later.write(new byte[1000]);
    }
    assertThat(disk.size()).isEqualTo(2800);
  }

  private static void serveBeside(BodyBudget budget, Runnable other, List<String> served)
      throws IOException {
    Thread thread = Thread.ofPlatform().start(other);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    budget.runRequest(100, () -> served.add("small"));
  }
}
