package io.lineal.connect.execution;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lineal.client.JobRequest;
import io.lineal.connect.session.SessionRecord;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.planner.explain.Explainer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.spark.connect.proto.StorageLevel;

/**
 * {@code cache} and {@code persist}. Each action computes a cached query again, so one is accepted
 * only if that gives the same rows from the same inputs.
 */
record Caching(Operation operation) {
  private static final StorageLevel DEFAULT_LEVEL =
      StorageLevel.newBuilder()
          .setUseDisk(true)
          .setUseMemory(true)
          .setDeserialized(true)
          .setReplication(1)
          .build();
  private static final StorageLevel NO_LEVEL = StorageLevel.newBuilder().setReplication(1).build();

  /** Changes every field of a timestamp. */
  private static final Duration CLOCK_SHIFT = Duration.parse("P500DT1H1M1.001001S");

  SessionRecord cacheQuery(SessionRecord record, String sql, StorageLevel level) {
    JobRequest request = operation.session.createRequest(sql);
    Instant now = Instant.now();
    JobPlan plan = operation.jobs.previewPlan(request, record.sqlState(), now);
    if (plan.stages().stream()
        .anyMatch(stage -> stage.determinism() != Determinism.DETERMINISTIC)) {
      throw createRefusal("has a stage that is not deterministic, as explain() shows");
    }
    JobPlan laterPlan =
        operation.jobs.previewPlan(request, record.sqlState(), now.plus(CLOCK_SHIFT));
    if (!Explainer.formatText(plan).equals(Explainer.formatText(laterPlan))) {
      throw createRefusal("depends on the current time");
    }
    Map<String, String> levels = new HashMap<>(record.storageLevels());
    levels.putIfAbsent(
        Digests.computeDigest(sql),
        HexFormat.of()
            .formatHex(
                (level.equals(StorageLevel.getDefaultInstance()) ? DEFAULT_LEVEL : level)
                    .toByteArray()));
    return record.withStorageLevels(levels);
  }

  SessionRecord cacheTable(SessionRecord record, List<String> name) {
    return cacheQuery(record, formatTableQuery(name), DEFAULT_LEVEL);
  }

  static SessionRecord uncacheQuery(SessionRecord record, String sql) {
    Map<String, String> levels = new HashMap<>(record.storageLevels());
    levels.remove(Digests.computeDigest(sql));
    return record.withStorageLevels(levels);
  }

  static SessionRecord uncacheTable(SessionRecord record, List<String> name) {
    return uncacheQuery(record, formatTableQuery(name));
  }

  static boolean isTableCached(SessionRecord record, List<String> name) {
    return record.storageLevels().containsKey(Digests.computeDigest(formatTableQuery(name)));
  }

  static StorageLevel getStorageLevel(SessionRecord record, String sql) {
    String level = record.storageLevels().get(Digests.computeDigest(sql));
    try {
      return level == null ? NO_LEVEL : StorageLevel.parseFrom(HexFormat.of().parseHex(level));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Invalid storage level " + level, e);
    }
  }

  private static String formatTableQuery(List<String> name) {
    return "SELECT * FROM " + CatalogRequests.quoteName(name).toLowerCase(Locale.ROOT);
  }

  private static LinealException createRefusal(String reason) {
    return new LinealException(
        ErrorCode.SQL_UNSUPPORTED,
        "Cannot cache a query that %s, because two actions could see different rows. Write it to a table, and read that"
            .formatted(reason));
  }
}
