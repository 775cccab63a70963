package io.lineal.simulator.timed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BandwidthTest {
  private final VirtualEventLoop loop = new VirtualEventLoop();
  private final List<Long> endMillis = new ArrayList<>();

  private Bandwidth.Request startRequest(Bandwidth bandwidth, double units) {
    return bandwidth.startRequest(units, () -> endMillis.add(loop.getNowMillis()));
  }

  @Test
  void concurrentRequestsShareTheRate() {
    Bandwidth link = new Bandwidth(loop, 1000);
    startRequest(link, 3000);
    startRequest(link, 1000);

    loop.runFor(10_000);

    assertThat(endMillis).containsExactly(2000L, 4000L);
  }

  @Test
  void aRequestUsesOneChannel() {
    startRequest(new Bandwidth(loop, 1000, 4), 3000);

    loop.runFor(10_000);

    assertThat(endMillis).containsExactly(3000L);
  }

  @Test
  void aNewRateAndACancellationApplyToRunningRequests() {
    Bandwidth link = new Bandwidth(loop, 1000);
    startRequest(link, 1500);
    loop.scheduleAction(1000, startRequest(link, 1000)::cancelRequest);
    loop.scheduleAction(1500, () -> link.setRate(0));
    loop.scheduleAction(5000, () -> link.setRate(500));

    loop.runFor(10_000);

    assertThat(endMillis).containsExactly(6000L);
  }
}
