package io.lineal.coordinator.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.coordinator.ManualClock;
import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.term.TermActivity;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginalStateTest {
  @Test
  void idleOriginalIsActiveBetweenItsHeartbeats(@TempDir Path directory) {
    String stateUri = Uris.convertToUri(directory.resolve("original"));
    ManualClock clock = new ManualClock();
    try (Stores store = Stores.create()) {
      StoredJson.writeObject(
          store,
          new StateLayout(stateUri).getPresenceUri("leader"),
          new CoordinatorRegistration("leader", null, "127.0.0.1:1", 1, 1, 0, null, false, true));
      OriginalState original =
          new OriginalState(store, Uris.convertToUri(directory.resolve("copy")), clock);

      for (int index = 0; index < 2; index++) {
        assertThatThrownBy(() -> original.checkStateInactive(stateUri))
            .hasMessageContaining("is a copy of");
        clock.advanceTime(TermActivity.IDLE_INTERVAL.plusSeconds(3));
      }

      original.checkStateInactive(stateUri);
    }
  }
}
