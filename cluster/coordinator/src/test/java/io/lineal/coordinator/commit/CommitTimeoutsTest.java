package io.lineal.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitTimeoutsTest {
  @Test
  void aLeaderWaitsForAPartOfATimeoutThatHasPassed() {
    CommitTimeouts timeouts = new CommitTimeouts(Duration.ofHours(1));

    assertThat(timeouts.recordFailure("job", ErrorCode.TABLE_UNSUPPORTED, Duration.ofDays(1)))
        .isFalse();
    assertThat(timeouts.hasFailure("job")).isTrue();
    assertThat(timeouts.hasFailure("other")).isFalse();
  }

  @Test
  void theTimeOfEarlierLeadersCounts() throws InterruptedException {
    Duration timeout = Duration.ofSeconds(5);
    CommitTimeouts timeouts = new CommitTimeouts(timeout);
    var _ = timeouts.recordFailure("job", ErrorCode.TABLE_UNSUPPORTED, timeout);

    Thread.sleep(timeout.dividedBy(10));

    assertThat(timeouts.recordFailure("job", ErrorCode.TABLE_UNSUPPORTED, timeout)).isTrue();
  }
}
