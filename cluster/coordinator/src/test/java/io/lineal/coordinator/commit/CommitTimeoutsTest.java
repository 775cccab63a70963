package io.lineal.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.coordinator.ManualClock;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.error.ErrorCode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitTimeoutsTest {
  @Test
  void aLeaderWaitsForAPartOfATimeoutThatHasPassed() {
    CommitTimeouts timeouts = new CommitTimeouts(Duration.ofHours(1), CoordinatorClock.SYSTEM);

    assertThat(timeouts.recordFailure("job", ErrorCode.TABLE_UNSUPPORTED, Duration.ofDays(1)))
        .isFalse();
    assertThat(timeouts.hasFailure("job")).isTrue();
    assertThat(timeouts.hasFailure("other")).isFalse();
  }

  @Test
  void theTimeOfEarlierLeadersCounts() {
    Duration timeout = Duration.ofSeconds(5);
    ManualClock clock = new ManualClock();
    CommitTimeouts timeouts = new CommitTimeouts(timeout, clock);
    var _ = timeouts.recordFailure("job", ErrorCode.TABLE_UNSUPPORTED, timeout);

    clock.advanceTime(timeout.dividedBy(10));

    assertThat(timeouts.recordFailure("job", ErrorCode.TABLE_UNSUPPORTED, timeout)).isTrue();
  }
}
