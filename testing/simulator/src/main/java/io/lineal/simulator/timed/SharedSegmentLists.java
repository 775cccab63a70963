package io.lineal.simulator.timed;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.SegmentSource;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The segment lists as the leader has published them. All workers share one copy, which keeps the
 * cost of a batch constant.
 */
final class SharedSegmentLists {
  /** A part of a stage's output; {@code share} is its fraction of the tasks. */
  record Part(double share, double segmentCount) {
    static final Part EMPTY = new Part(0, 0);

    Part add(Part other) {
      return new Part(share + other.share, segmentCount + other.segmentCount);
    }

    Part subtract(Part other) {
      return new Part(
          Math.max(0, share - other.share), Math.max(0, segmentCount - other.segmentCount));
    }

    Part multiply(double factor) {
      return new Part(share * factor, segmentCount * factor);
    }
  }

  /**
   * Where a reader finds the output of a stage attempt.
   *
   * @param healthy the part on all workers without a fault
   * @param impaired the part on each other worker, by its id
   */
  record Sources(
      int segmentCount, Part healthy, Part store, Map<String, Part> impaired, boolean hasLoss) {
    /** Returns the same share of the segments of every source. */
    Sources multiply(double factor) {
      Map<String, Part> scaled = new LinkedHashMap<>(impaired);
      scaled.replaceAll((_, part) -> part.multiply(factor));
      return new Sources(
          (int) (segmentCount * factor),
          healthy.multiply(factor),
          store.multiply(factor),
          scaled,
          hasLoss);
    }

    Sources add(Sources other) {
      Map<String, Part> allImpaired = impaired;
      if (!other.impaired.isEmpty()) {
        allImpaired = new LinkedHashMap<>(impaired);
        for (Map.Entry<String, Part> entry : other.impaired.entrySet()) {
          allImpaired.merge(entry.getKey(), entry.getValue(), Part::add);
        }
      }
      return new Sources(
          segmentCount + other.segmentCount,
          healthy.add(other.healthy),
          store.add(other.store),
          allImpaired,
          hasLoss || other.hasLoss);
    }
  }

  private record Entry(@Nullable WorkerAddress worker, SegmentSource.Segment segment) {}

  /** The list of one stage attempt, with the summaries that were computed since its last change. */
  private static final class StageList {
    final SegmentList list = new SegmentList();
    final BitSet listedTasks = new BitSet();

    /** For each update that listed tasks for the first time, those tasks. */
    final List<List<TaskRange>> increments = new ArrayList<>();

    final Map<Integer, Sources> sourcesByIncrement = new HashMap<>();
    final Map<List<Integer>, Sources> sourcesByIncrementRange = new HashMap<>();
    double listedShare;

    /** By first task, the last entry. Workers at other versions get each change again. */
    final Map<Integer, Entry> lastEntries = new HashMap<>();

    CoordinatorMessage.UpdateSegments removeKnownEntries(CoordinatorMessage.UpdateSegments update) {
      if (update.complete()) {
        lastEntries.clear();
      }
      List<SegmentSource> sources = new ArrayList<>();
      for (SegmentSource source : update.sources()) {
        List<SegmentSource.Segment> segments = new ArrayList<>();
        for (SegmentSource.Segment segment : source.segments()) {
          Entry entry = new Entry(source.worker(), segment);
          if (!entry.equals(lastEntries.put(segment.tasks().start(), entry))) {
            segments.add(segment);
          }
        }
        if (!segments.isEmpty()) {
          sources.add(new SegmentSource(source.worker(), segments));
        }
      }
      return new CoordinatorMessage.UpdateSegments(
          update.stage(), update.taskCount(), update.complete(), sources);
    }

    void clearSummaries() {
      sourcesByIncrement.clear();
      sourcesByIncrementRange.clear();
    }
  }

  private static final int ALL_INCREMENTS = -1;

  private final Map<StageAttempt, StageList> lists = new HashMap<>();
  private final Set<CoordinatorMessage> appliedLists =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<String> impairedWorkerIds = new HashSet<>();

  void applyUpdate(CoordinatorMessage.UpdateSegments update) {
    if (!appliedLists.add(update)) {
      return;
    }
    StageList stage = lists.computeIfAbsent(update.stage(), _ -> new StageList());
    update = stage.removeKnownEntries(update);
    if (movesSegments(update, stage)) {
      stage.clearSummaries();
    }
    stage.sourcesByIncrement.remove(ALL_INCREMENTS);
    stage.list.applyUpdate(update);
    List<TaskRange> increment =
        update.sources().stream()
            .flatMap(source -> source.segments().stream())
            .map(SegmentSource.Segment::tasks)
            .filter(tasks -> !stage.listedTasks.get(tasks.start()))
            .toList();
    if (!increment.isEmpty()) {
      increment.forEach(tasks -> stage.listedTasks.set(tasks.start(), tasks.end()));
      stage.increments.add(increment);
      stage.listedShare = (double) stage.listedTasks.cardinality() / update.taskCount();
    }
  }

  /** New segments, and checkpoints of segments that stay on their worker, change no summary. */
  private static boolean movesSegments(CoordinatorMessage.UpdateSegments update, StageList stage) {
    for (SegmentSource source : update.sources()) {
      for (SegmentSource.Segment segment : source.segments()) {
        SegmentLocation listed = stage.list.findSegment(segment.tasks().start());
        if (stage.listedTasks.get(segment.tasks().start())
            && (listed == null
                || source.worker() == null
                || !source.worker().equals(listed.worker())
                || !segment.tasks().equals(listed.id().tasks()))) {
          return true;
        }
      }
    }
    return update.complete();
  }

  void markImpaired(String workerId) {
    impairedWorkerIds.add(workerId);
    lists.values().forEach(StageList::clearSummaries);
  }

  boolean isSealed(StageAttempt attempt) {
    return getListedShare(attempt) == 1;
  }

  double getListedShare(StageAttempt attempt) {
    return getList(attempt).listedShare;
  }

  int getIncrementCount(StageAttempt attempt) {
    return getList(attempt).increments.size();
  }

  Sources getSources(StageAttempt attempt) {
    return getSources(attempt, ALL_INCREMENTS);
  }

  Sources getSources(StageAttempt attempt, int incrementIndex) {
    StageList stage = getList(attempt);
    return stage.sourcesByIncrement.computeIfAbsent(
        incrementIndex,
        index ->
            computeSources(
                stage.list,
                index == ALL_INCREMENTS
                    ? List.of(stage.list.getAllTasks())
                    : stage.increments.get(index)));
  }

  Sources getSources(StageAttempt attempt, int startIncrement, int endIncrement) {
    return getList(attempt)
        .sourcesByIncrementRange
        .computeIfAbsent(
            List.of(startIncrement, endIncrement),
            _ ->
                IntStream.range(startIncrement, endIncrement)
                    .mapToObj(index -> getSources(attempt, index))
                    .reduce(Sources::add)
                    .orElseThrow());
  }

  private StageList getList(StageAttempt attempt) {
    return Objects.requireNonNull(lists.get(attempt));
  }

  private Sources computeSources(SegmentList list, List<TaskRange> ranges) {
    double taskCount = list.getAllTasks().getTaskCount();
    int segmentCount = 0;
    Part healthy = Part.EMPTY;
    Part store = Part.EMPTY;
    Map<String, Part> impaired = new LinkedHashMap<>();
    boolean hasLoss = false;
    for (SegmentLocation entry :
        ranges.stream().flatMap(tasks -> list.listSegments(tasks).stream()).toList()) {
      segmentCount++;
      Part part = new Part(entry.id().tasks().getTaskCount() / taskCount, 1);
      if (entry.worker() == null) {
        store = store.add(part);
        hasLoss |= !entry.checkpointed();
      } else if (impairedWorkerIds.contains(entry.worker().workerId())) {
        impaired.merge(entry.worker().workerId(), part, Part::add);
      } else {
        healthy = healthy.add(part);
      }
    }
    return new Sources(segmentCount, healthy, store, impaired, hasLoss);
  }
}
