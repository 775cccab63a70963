package io.lineal.connect.session;

import io.lineal.core.plan.Settings;
import io.lineal.planner.session.SessionState;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The durable state of a session.
 *
 * @param serverId tells the client that its session still has its state
 * @param properties the Spark properties that the client has set
 * @param sqlState has no settings, which follow from {@code properties}
 * @param storageLevels the encoded level of each cached query, by the digest of its text
 * @param operationIds of the latest operations that changed this record, so that each applies once
 */
public record SessionRecord(
    String serverId,
    Map<String, String> properties,
    SessionState sqlState,
    Map<String, String> storageLevels,
    List<String> operationIds) {
  private static final int MAX_OPERATION_COUNT = 1000;

  static SessionRecord createEmpty() {
    return new SessionRecord(
        UUID.randomUUID().toString(),
        Map.of(),
        new SessionState(Settings.DEFAULT),
        Map.of(),
        List.of());
  }

  public SessionRecord withProperties(Map<String, String> newProperties) {
    return new SessionRecord(serverId, newProperties, sqlState, storageLevels, operationIds);
  }

  public SessionRecord withSqlState(SessionState state) {
    return new SessionRecord(
        serverId,
        properties,
        new SessionState(Settings.DEFAULT, state.currentNamespace(), state.temporaryViews()),
        storageLevels,
        operationIds);
  }

  public SessionRecord withStorageLevels(Map<String, String> levels) {
    return new SessionRecord(serverId, properties, sqlState, levels, operationIds);
  }

  SessionRecord addOperation(String operationId) {
    return new SessionRecord(
        serverId,
        properties,
        sqlState,
        storageLevels,
        Stream.concat(Stream.of(operationId), operationIds.stream())
            .limit(MAX_OPERATION_COUNT)
            .toList());
  }
}
