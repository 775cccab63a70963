package io.lineal.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ReservedRecordTest {
  private static final String LOG_URI = "file:///log";

  private final Store store = new MemoryStore();

  @Test
  void successorsInheritAnAppendedRecordUntilItsRenewal() {
    takeOver(store).renewRecord();
    ReservedRecord record = takeOver(store);
    assertThat(record.isInherited()).isFalse();
    assertThat(record.tryAppend()).isFalse();
    record.renewRecord();

    assertThat(record.tryAppend()).isTrue();

    assertThat(record.needsRenewal()).isTrue();
    assertThat(takeOver(store).isInherited()).isTrue();
    ReservedRecord successor = takeOver(store);
    assertThat(successor.isInherited()).isTrue();
    successor.renewRecord();
    assertThat(takeOver(store).isInherited()).isFalse();
  }

  @Test
  void appendFailsIfASuccessorHasSeenTheGuard() {
    List<Boolean> inheritances = new ArrayList<>();
    ReservedRecord record =
        takeOver(
            (Store)
                Proxy.newProxyInstance(
                    Store.class.getClassLoader(),
                    new Class<?>[] {Store.class},
                    (_, method, arguments) -> {
                      if (method.getName().equals("deleteObjects")) {
                        inheritances.add(takeOver(store).isInherited());
                      }
                      return method.invoke(store, arguments);
                    }));
    record.renewRecord();

    assertThat(record.tryAppend()).isFalse();

    assertThat(inheritances).containsExactly(false);
  }

  @Test
  void replacedLeaderKeepsTheRecordOfItsSuccessor() {
    ReservedRecord replaced = takeOver(store);
    ReservedRecord successor = takeOver(store);
    successor.renewRecord();
    assertThat(successor.tryAppend()).isTrue();

    replaced.renewRecord();

    assertThat(replaced.tryAppend()).isFalse();
    assertThat(takeOver(store).isInherited()).isTrue();
  }

  @Test
  void lateRecordOfAReplacedLeaderIsNotInherited() {
    takeOver(store).renewRecord();
    String recordUri = store.listObjects(LOG_URI + "/reserved-v1").getFirst().uri();
    takeOver(store).renewRecord();

    store.putObject(recordUri, List.of());

    assertThat(recordUri).endsWith(".record");
    assertThat(takeOver(store).isInherited()).isFalse();
  }

  private static ReservedRecord takeOver(Store leaderStore) {
    FencedLog log = new FencedLog(leaderStore, LOG_URI, UUID.randomUUID().toString());
    log.readUpdate();
    assertThat(log.takeOver(new byte[0])).isTrue();
    return new ReservedRecord(leaderStore, LOG_URI, log, ReservedRecord.Kind.STOP_JOBS);
  }
}
