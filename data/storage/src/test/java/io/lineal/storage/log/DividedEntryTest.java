package io.lineal.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader writes through a gateway that rejects requests above a size. */
class DividedEntryTest {
  private static final String DIRECTORY = "s3://bucket/log";

  private final Store store = new MemoryStore();
  private final FencedLog standby = new FencedLog(store, DIRECTORY, "standby");
  private final byte[] payload = new byte[100_001];
  private int maxRequestBytes = 20_000;
  private int writesUntilLostReply = -1;
  private final FencedLog leader = new FencedLog(new Gateway(), DIRECTORY, "leader");

  private final class Gateway extends ForwardingStore {
    Gateway() {
      super(DividedEntryTest.this.store);
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content) {
      if (content.length > maxRequestBytes) {
        throw new LinealException(ErrorCode.INVALID_ARGUMENT, "Too large");
      }
      boolean isCreated = super.putIfAbsent(uri, content);
      if (--writesUntilLostReply == 0) {
        throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "No reply");
      }
      return isCreated;
    }
  }

  @BeforeEach
  void startLeader() {
    new Random(1).nextBytes(payload);
    assertThat(leader.takeOver(new byte[0])).isTrue();
  }

  @Test
  void readerGetsThePayloadOnlyAfterItsLastPart() {
    interruptAppend();
    assertThat(standby.readUpdate().entries()).isEmpty();

    leader.appendEntry(payload);
    leader.appendEntry(new byte[] {1});

    assertThat(standby.readUpdate().entries())
        .map(LogPayload::readBytes)
        .containsExactly(payload, new byte[] {1});
  }

  @Test
  void takeoverDiscardsAnIncompletePayload() {
    interruptAppend();
    standby.readUpdate();
    assertThat(standby.takeOver(new byte[0])).isTrue();
    standby.appendEntry(new byte[] {1});

    assertThatThrownBy(() -> leader.appendEntry(payload)).isInstanceOf(FencedException.class);
    assertThat(new FencedLog(store, DIRECTORY, "reader").readUpdate().entries())
        .map(LogPayload::readBytes)
        .containsExactly(new byte[] {1});
  }

  @Test
  void rejectionOfEverySizeFailsTheAppend() {
    maxRequestBytes = 0;

    assertThatThrownBy(() -> leader.appendEntry(payload)).hasMessage("Too large");
  }

  private void interruptAppend() {
    writesUntilLostReply = 3;
    assertThatThrownBy(() -> leader.appendEntry(payload)).hasMessage("No reply");
  }
}
