package io.lineal.connect.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.lineal.coordinator.access.Caller;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.service.SessionJobService;
import io.lineal.core.Serialization;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.PythonFunction;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.table.ViewDefinition;
import io.lineal.core.type.DataType;
import io.lineal.planner.session.CacheState;
import io.lineal.planner.session.CacheUsage;
import io.lineal.planner.session.PythonState;
import io.lineal.planner.session.SessionState;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.table.location.Globs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the session record that each release wrote. Never change a released sample. To add one,
 * copy {@code target/stored-formats} to {@code src/test/resources/stored-formats/VERSION}.
 */
class StoredSessionTest {
  private static final Path MODULE = Path.of(System.getProperty("lineal.home"), "frontend/connect");

  private static final String VIEW_SOURCE = CacheUsage.VIEW_PREFIX + "v";

  @AutoClose final Stores store = Stores.create();

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.4.1"})
  void opensTheRecordOfARelease(String version) {
    assertOpens(
        MODULE.resolve("src/test/resources/stored-formats").resolve(version),
        Set.of(VIEW_SOURCE, Listings.ANY_READER));
  }

  @Test
  void opensTheRecordOfThisBuild() throws IOException {
    Path directory = MODULE.resolve("target/stored-formats");
    Directories.deleteRecursively(directory);
    Session session = createSessionStore(directory).openSession(Caller.LOCAL, "user", "id", "");
    session.updateRecord(_ -> createSampleRecord(session.serverId(), Set.of(VIEW_SOURCE)));
    assertOpens(directory, Set.of(VIEW_SOURCE));
  }

  @Test
  void anUnreadCacheOfFormatVersion1MayReadEveryPath() throws IOException {
    ObjectNode json =
        Serialization.JSON.valueToTree(
            SessionRecord.createEmpty()
                .updateCaches(
                    entries ->
                        entries.put("a", CacheEntry.createEmpty(CacheEntry.Kind.CACHE, "", null))));
    assertThat(mayReadPath(json, "file:///data/t")).isFalse();

    json.remove(List.of("operations", "listings"));

    assertThat(mayReadPath(json, "file:///data/t")).isTrue();
    assertThat(mayReadPath(json, "s3://bucket/t")).isTrue();
  }

  private static boolean mayReadPath(ObjectNode json, String path) throws IOException {
    return Serialization.JSON.treeToValue(json, SessionRecord.class).caches().values().stream()
        .flatMap(entry -> entry.sources().stream())
        .anyMatch(source -> Globs.mayBeWithin(source, path));
  }

  private void assertOpens(Path directory, Set<String> sources) {
    Session session = createSessionStore(directory).findSession(Caller.LOCAL, "user", "id");

    assertThat(session).isNotNull();
    assertThat(session.getRecord()).isEqualTo(createSampleRecord(session.serverId(), sources));
  }

  /** The clock precedes every modification time, so a read never renews the sample's record. */
  private SessionStore createSessionStore(Path directory) {
    return new SessionStore(
        store,
        new StateLayout(Uris.convertToUri(directory)),
        Reflection.newProxy(SessionJobService.class, (_, _, _) -> 1L),
        null,
        InstantSource.fixed(Instant.EPOCH));
  }

  private static SessionRecord createSampleRecord(String serverId, Set<String> sources) {
    List<ColumnDescription> columns =
        List.of(
            new ColumnDescription("id", DataType.BIGINT, true, "The key"),
            new ColumnDescription(
                "amounts", DataType.createArray(DataType.createDecimal(10, 2)), false, null));
    SessionState.TemporaryView view =
        new SessionState.TemporaryView(
            new ViewDefinition(
                "SELECT id, amounts FROM t ORDER BY id DESC",
                columns,
                List.of("id", "amounts"),
                null,
                List.of("shop"),
                Map.of("comment", "A sample")),
            Set.of("t"),
            Set.of(),
            Map.of(),
            Map.of(),
            null);
    CacheEntry cacheEntry =
        new CacheEntry(
            "current-cache",
            CacheEntry.Kind.CACHE,
            "0801",
            CacheUsage.VIEW_PREFIX + "v",
            sources,
            new CacheState.Layout(
                columns,
                2,
                List.of(new CacheState.SortKey(0, true, false)),
                true,
                null,
                null,
                null,
                null,
                null),
            7,
            0);
    PythonFunction function =
        new PythonFunction(
            "increment",
            100,
            "s3://state/code/0a/function.pickle",
            "3.12",
            DataType.BIGINT,
            Determinism.RANDOM,
            true,
            List.of(""),
            Map.of(),
            List.of());
    return new SessionRecord(
        serverId,
        Map.of("spark.sql.session.timeZone", "Asia/Tokyo"),
        new SessionState(Settings.DEFAULT, List.of("shop"), Map.of("v", view))
            .withPython(
                PythonState.EMPTY
                    .addFunction(function)
                    .addModule("m.py", "s3://state/code/0b/m.py")),
        Map.of(CacheUsage.VIEW_PREFIX + "v", cacheEntry),
        Set.of("retired-cache"),
        Set.of("pending-write"),
        List.of(),
        List.of(),
        List.of("operation"));
  }
}
