package io.lineal.connect.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.common.RestoredSessions;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionStoreTest {
  @TempDir Path directory;
  @AutoClose final Stores store = Stores.create();
  private long latestEpoch;
  private Duration clockShift = Duration.ZERO;

  @Test
  void formerLeaderCannotUndoAConfirmedChange() {
    Session former = startLeader().openSession(Caller.LOCAL, "user", "id", "");
    former.updateProperties(properties -> properties.put("a", "1"));
    Session current = startLeader().openSession(Caller.LOCAL, "user", "id", former.serverId());
    for (String value : new String[] {"2", "3", "4"}) {
      current.updateProperties(properties -> properties.put("b", value));
    }

    assertThatThrownBy(() -> former.updateProperties(properties -> properties.put("b", "late")))
        .hasMessage("replaced");

    assertThat(
            startLeader()
                .openSession(Caller.LOCAL, "user", "id", former.serverId())
                .getRecord()
                .properties())
        .isEqualTo(Map.of("a", "1", "b", "4"));
  }

  @Test
  void resentOperationAppliesOnceAfterAnUnconfirmedWrite() {
    Session former = startLeader().openSession(Caller.LOCAL, "user", "id", "");
    Session current = startLeader().openSession(Caller.LOCAL, "user", "id", "");

    assertThatThrownBy(() -> former.updateOnce("operation", SessionStoreTest::appendMark))
        .hasMessage("replaced");
    current.updateOnce("operation", SessionStoreTest::appendMark);

    assertThat(current.findProperty("marks")).isEqualTo("x");
  }

  @Test
  void deletesOnlyIdleSessions() throws IOException {
    SessionStore sessions = startLeader();
    Session session = sessions.openSession(Caller.LOCAL, "user", "id", "");
    String hash = sessions.writeArtifact(session, new byte[] {1, 2});
    CacheEntry entry = CacheEntry.createEmpty(CacheEntry.Kind.CACHE, "", null);
    session.updateCaches(entries -> entries.put("key", entry));
    String cacheUri = sessions.getCacheFiles().getTableUri(session.key(), entry.id()) + "/data/0";
    assertThat(store.putIfAbsent(cacheUri, new byte[] {3})).isTrue();
    clockShift = SessionStore.IDLE_TIMEOUT;
    sessions.deleteIdleSessions();
    assertThat(startLeader().readArtifact(session, hash)).containsExactly(1, 2);
    assertThat(store.readObject(cacheUri)).containsExactly(3);

    clockShift = SessionStore.IDLE_TIMEOUT.plusHours(2);
    SessionStore successor = startLeader();
    successor.deleteIdleSessions();

    assertThatThrownBy(() -> successor.openSession(Caller.LOCAL, "user", "id", session.serverId()))
        .isInstanceOf(ConnectException.class);
    try (var paths = Files.walk(directory)) {
      assertThat(paths.filter(Files::isRegularFile)).isEmpty();
    }
  }

  @Test
  void refusesADamagedRecord() throws IOException {
    Session session = startLeader().openSession(Caller.LOCAL, "user", "id", "");
    session.updateProperties(properties -> properties.put("zone", "Tokyo"));
    Path file =
        directory.resolve("sessions-v1").resolve(session.key()).resolve("000000000001.json");
    Files.writeString(file, Files.readString(file).replace("Tokyo", "Kyoto"));

    assertThatThrownBy(() -> startLeader().openSession(Caller.LOCAL, "user", "id", ""))
        .hasMessageContaining("is damaged");
  }

  @Test
  void restoredSessionRefusesItsClientAndKeepsItsUploads() {
    SessionStore former = startLeader();
    Session session = former.openSession(Caller.LOCAL, "user", "id", "");
    String hash = former.writeArtifact(session, new byte[] {1});

    RestoredSessions.markSessions(store, new StateLayout(Uris.normalizeUri(directory.toString())));

    SessionStore current = startLeader();
    for (String serverId : new String[] {session.serverId(), ""}) {
      assertThatThrownBy(() -> current.openSession(Caller.LOCAL, "user", "id", serverId))
          .hasMessageContaining("was restored");
    }
    current.deleteIdleSessions();
    assertThat(current.hasArtifact(session, hash)).isTrue();
    assertThat(current.openSession(Caller.LOCAL, "user", "other", "").getRecord().properties())
        .isEmpty();
  }

  private static SessionRecord appendMark(SessionRecord record) {
    return record.withProperties(
        Map.of("marks", record.properties().getOrDefault("marks", "") + "x"));
  }

  /** A replaced leader notices its successor only when it checks the log. */
  private SessionStore startLeader() {
    long epoch = ++latestEpoch;
    SessionJobService jobs =
        Reflection.newProxy(
            SessionJobService.class,
            (_, method, _) -> {
              if (method.getName().equals("checkLeadership") && epoch != latestEpoch) {
                throw new LinealException(ErrorCode.NOT_LEADER, "replaced");
              }
              return epoch;
            });
    return new SessionStore(
        store,
        new StateLayout(Uris.normalizeUri(directory.toString())),
        jobs,
        null,
        () -> Instant.now().plus(clockShift));
  }
}
