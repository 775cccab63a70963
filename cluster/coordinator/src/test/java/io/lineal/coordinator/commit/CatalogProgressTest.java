package io.lineal.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.scheduler.api.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogProgressTest {
  @Test
  void repeatedStepsAreNoProgress() {
    List<Event> events = new ArrayList<>();
    CatalogProgress progress = new CatalogProgress(events::add);
    progress.startAttempt("job").run();
    Runnable repetition = progress.startAttempt("job");

    repetition.run();
    assertThat(events).hasSize(1);
    repetition.run();
    assertThat(events).hasSize(2).containsOnly(new Event.CatalogUpdateAdvanced("job"));
  }
}
