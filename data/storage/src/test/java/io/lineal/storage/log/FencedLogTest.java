package io.lineal.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.ForwardingStore;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FencedLogTest {
  private static final String DIRECTORY = "s3://bucket/log";

  private final Store store = new MemoryStore();

  @Test
  void standbyFollowsAndFencesTheLeader() {
    FencedLog first = startLeader("first");
    first.appendEntry(new byte[] {1});
    FencedLog second = new FencedLog(store, DIRECTORY, "second");
    assertThat(second.readUpdate().entries())
        .map(LogPayload::readBytes)
        .containsExactly(new byte[] {1});
    assertThat(second.getLeaderInfo()).asString().isEqualTo("first");
    first.appendEntry(new byte[] {2});

    assertThat(second.takeOver(new byte[0])).isFalse();
    assertThat(second.readUpdate().entries())
        .map(LogPayload::readBytes)
        .containsExactly(new byte[] {2});
    first.checkLeadership();
    assertThat(second.takeOver(new byte[0])).isTrue();
    assertThat(second.getEpoch()).isEqualTo(2);
    assertThatThrownBy(first::checkLeadership).isInstanceOf(FencedException.class);
    assertThat(first.isLeader()).isFalse();
  }

  @Test
  void truncationKeepsTheFence() { // F33
    FencedLog pausedLeader = startLeader("paused");
    for (int i = 0; i < 3; i++) {
      FencedLog leader = startLeader("leader" + i);
      leader.appendEntry(new byte[] {1});
      leader.writeSnapshot(new byte[] {2}).run();
    }

    assertThat(store.listObjects(DIRECTORY + "/entries")).hasSize(4);
    assertThat(store.listObjects(DIRECTORY + "/snapshots"))
        .filteredOn(object -> object.size() > 0)
        .hasSize(1);
    assertThatThrownBy(() -> pausedLeader.appendEntry(new byte[] {3}))
        .isInstanceOf(FencedException.class);
  }

  @Test
  void staleStandbyCannotTakeOverAtATruncatedNumber() { // F33
    FencedLog leader = startLeader("leader");
    FencedLog stale = new FencedLog(store, DIRECTORY, "stale");
    FencedLog reader = new FencedLog(store, DIRECTORY, "reader");
    stale.readUpdate();
    reader.readUpdate();
    leader.appendEntry(new byte[] {1});
    leader.writeSnapshot(new byte[] {7}).run();
    leader.appendEntry(new byte[] {2});

    assertThat(stale.takeOver(new byte[0])).isFalse();
    FencedLog.Update update = reader.readUpdate();
    assertThat(update.snapshot().readBytes()).containsExactly(7);
    assertThat(update.entries()).map(LogPayload::readBytes).containsExactly(new byte[] {2});
    assertThat(reader.getEpoch()).isEqualTo(1);
  }

  @Test
  void standbyThatHasListedLaterEntriesDoesNotTrustAMissingSnapshot() {
    FencedLog leader = startLeader("leader");
    Store failingStore =
        new ForwardingStore(store) {
          private boolean hidesObjects;

          @Override
          public boolean putIfAbsent(String uri, byte[] content) {
            hidesObjects = true;
            return super.putIfAbsent(uri, content);
          }

          @Override
          public ObjectInfo findObject(String uri) {
            return hidesObjects ? null : super.findObject(uri);
          }
        };
    FencedLog stale = new FencedLog(failingStore, DIRECTORY, "stale");
    stale.readUpdate();
    leader.appendEntry(new byte[] {1});
    leader.writeSnapshot(new byte[] {7}).run();
    leader.appendEntry(new byte[] {2});

    assertThat(stale.takeOver(new byte[0])).isFalse();
  }

  @Test
  void everyCorruptedByteIsDetected() {
    startLeader("leader").appendEntry(new byte[] {1, 2, 3});
    String uri = store.listObjects(DIRECTORY).getLast().uri();
    byte[] content = store.readObject(uri);
    for (int i = 0; i < content.length; i++) {
      byte[] corrupted = content.clone();
      corrupted[i] ^= 4;
      for (ByteBuffer variant :
          List.of(ByteBuffer.wrap(corrupted), ByteBuffer.wrap(content, 0, i))) {
        store.putObject(uri, List.of(variant));
        assertThatThrownBy(() -> startLeader("next")).hasMessageContaining(uri + " is corrupt");
      }
    }
  }

  @Test
  void logWithAGapIsRefused() {
    FencedLog leader = startLeader("leader");
    for (byte payload = 0; payload < 3; payload++) {
      leader.appendEntry(new byte[] {payload});
    }
    String uri = DIRECTORY + "/entries/" + FencedLog.formatNumber(3);
    store.deleteObjects(List.of(uri));

    assertThatThrownBy(() -> startLeader("next")).hasMessageContaining(uri + " is corrupt");
    assertThat(store.findObject(uri)).isNull();
  }

  @Test
  void readerHoldsOnlyAPartOfALargeLog() {
    FencedLog leader = startLeader("leader");
    byte[] snapshot = new byte[9 << 20];
    new Random(1).nextBytes(snapshot);
    byte[] entry = Arrays.copyOf(snapshot, 3 << 20);
    leader.appendEntry(entry);
    leader.writeSnapshot(snapshot).run();
    IntStream.range(0, 5).forEach(_ -> leader.appendEntry(entry));
    AtomicLong wholeReadBytes = new AtomicLong();
    Store measuredStore =
        new ForwardingStore(store) {
          @Override
          public byte[] readObject(String uri) {
            byte[] content = super.readObject(uri);
            wholeReadBytes.addAndGet(content == null ? 0 : content.length);
            return content;
          }
        };

    FencedLog.Update update = new FencedLog(measuredStore, DIRECTORY, "reader").readUpdate();

    assertThat(Arrays.equals(update.snapshot().readBytes(), snapshot)).isTrue();
    assertThat(update.entries())
        .hasSize(5)
        .allMatch(read -> Arrays.equals(read.readBytes(), entry));
    assertThat(wholeReadBytes).hasValueLessThan(8 << 20);
    String uri = store.listObjects(DIRECTORY + "/snapshots").getLast().uri();
    byte[] corrupted = store.readObject(uri);
    corrupted[5 << 20] ^= 1;
    store.putObject(uri, List.of(ByteBuffer.wrap(corrupted)));
    assertThatThrownBy(() -> startLeader("next")).hasMessageContaining(uri + " is corrupt");
  }

  private FencedLog startLeader(String writerId) {
    FencedLog log = new FencedLog(store, DIRECTORY, writerId);
    log.readUpdate();
    assertThat(log.takeOver(writerId.getBytes(StandardCharsets.UTF_8))).isTrue();
    return log;
  }
}
