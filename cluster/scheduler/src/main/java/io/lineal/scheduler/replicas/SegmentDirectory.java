package io.lineal.scheduler.replicas;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The segment list of a stage attempt, with a version that each change raises. It keeps only the
 * last version of each segment, so a reader at any version gets each changed segment once.
 */
final class SegmentDirectory {
  private final AttemptState attempt;
  private final Function<Segment, @Nullable RegisteredWorker> holders;

  /** By the segment's first task, in ascending order of the versions. */
  private final LinkedHashMap<Integer, Long> changeVersions = new LinkedHashMap<>();

  /** Readers at one version get the same instance, which the leader encodes once. */
  private final Map<Long, CoordinatorMessage.UpdateSegments> changesByVersion = new HashMap<>();

  private long version;

  SegmentDirectory(AttemptState attempt, Function<Segment, @Nullable RegisteredWorker> holders) {
    this.attempt = attempt;
    this.holders = holders;
  }

  long getVersion() {
    return version;
  }

  void recordChange(int firstTask) {
    changeVersions.putLast(firstTask, ++version);
    changesByVersion.clear();
  }

  CoordinatorMessage.UpdateSegments createCompleteList() {
    return createUpdate(attempt.getSegments(), true);
  }

  /** Returns the current entries of the segments that have changed after {@code readerVersion}. */
  CoordinatorMessage.UpdateSegments getChangesSince(long readerVersion) {
    return changesByVersion.computeIfAbsent(
        readerVersion,
        _ ->
            createUpdate(
                changeVersions.reversed().entrySet().stream()
                    .takeWhile(change -> change.getValue() > readerVersion)
                    .map(Map.Entry::getKey)
                    .sorted()
                    .map(firstTask -> Objects.requireNonNull(attempt.findSegment(firstTask)))
                    .toList(),
                false));
  }

  private CoordinatorMessage.UpdateSegments createUpdate(
      Collection<Segment> segments, boolean complete) {
    Map<@Nullable RegisteredWorker, List<SegmentSource.Segment>> entriesByHolder =
        new LinkedHashMap<>();
    for (Segment segment : segments) {
      RegisteredWorker holder = holders.apply(segment);
      entriesByHolder
          .computeIfAbsent(holder, _ -> new ArrayList<>())
          .add(
              new SegmentSource.Segment(
                  segment.id().executionId(), segment.getTasks(), segment.checkpointed()));
    }
    List<SegmentSource> sources = new ArrayList<>();
    entriesByHolder.forEach(
        (holder, entries) ->
            sources.add(
                holder == null
                    ? new SegmentSource(null, entries)
                    : new SegmentSource(holder.getAddress(), entries, isProducing(holder))));
    return new CoordinatorMessage.UpdateSegments(
        attempt.getId(), attempt.getTaskCount(), complete, sources);
  }

  private boolean isProducing(RegisteredWorker worker) {
    return worker.getExecutions().values().stream()
        .anyMatch(
            execution ->
                !execution.isCancelled() && execution.getBatch().stage().equals(attempt.getId()));
  }
}
