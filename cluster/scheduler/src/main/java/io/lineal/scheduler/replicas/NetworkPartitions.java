package io.lineal.scheduler.replicas;

import static io.lineal.scheduler.replicas.PartitionProbes.countSlots;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.UnreachablePairs;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.Quarantine;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Continues on the largest side of a partition between the workers. Every reader needs every
 * source, so moving a segment to another worker only blocks the readers of another side. The other
 * sides get no work, and their output arrives through the store or is recomputed. {@link
 * PartitionProbes} measures the sides. If its answers disagree, they follow from the silent
 * fetches. See journal/partitions.md.
 */
public final class NetworkPartitions {
  private record Fetch(Execution reader, RegisteredWorker source) {}

  /** In reaction times. TCP repeats a lost connection request after 1 s. */
  private static final int MIN_SILENCE = 4;

  /** A single worker stands out by its delays, as a source and as a reader. */
  private static final int MIN_PARTITIONED_WORKER_COUNT = 2;

  /** More silent sources of one batch probably have a common cause. */
  private static final int MAX_INDEPENDENT_SOURCE_COUNT = 2;

  /** Each trial of the whole cluster costs the silence and a repair, if the partition persists. */
  private static final long FIRST_QUARANTINE_MILLIS = 30_000;

  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final SlowSources slowSources;
  private final PartitionProbes probes;
  private final List<RegisteredWorker> partitionedWorkers = new ArrayList<>();

  /**
   * Whether a probe has chosen {@link #partitionedWorkers}, so that a later one can release them.
   */
  private boolean isMeasured;

  /** Counted in reviews, so that a pause of the leader does not count. */
  private Map<Fetch, Long> silenceMillis = Map.of();

  /**
   * The pairs behind recent decisions, so that later ones keep the same side and need few pairs.
   */
  private UnreachablePairs<RegisteredWorker> knownPairs = new UnreachablePairs<>();

  private @Nullable Quarantine quarantine;

  public NetworkPartitions(
      SchedulerConfig config,
      Outbox outbox,
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      SlowSources slowSources) {
    this.replicas = replicas;
    this.config = config;
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.slowSources = slowSources;
    probes = new PartitionProbes(outbox, timers, workers, detector);
  }

  /**
   * Returns whether a batch receives nothing from several workers that the leader hears. Replacing
   * them one at a time would restart the batch, and so hide the pairs.
   */
  static boolean suggestsPartition(Execution reader, WorkerPool workers) {
    return reader.getWaits().size() > MAX_INDEPENDENT_SOURCE_COUNT
        && reader.getWaits().stream()
                .filter(BatchProgress.SourceWait::silent)
                .map(wait -> workers.findWorker(wait.workerId()))
                .filter(source -> source != null && source.isServing())
                .distinct()
                .count()
            > MAX_INDEPENDENT_SOURCE_COUNT;
  }

  public void reviewPartitions() {
    partitionedWorkers.removeIf(
        worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
    if (!partitionedWorkers.isEmpty() && (!isQuarantineActive() || hasLostRemainingSide())) {
      releaseWorkers(List.copyOf(partitionedWorkers));
    }
    isMeasured &= !partitionedWorkers.isEmpty();
    if (quarantine != null && quarantine.isExpired(timers.getNowMillis())) {
      quarantine = null;
      knownPairs = new UnreachablePairs<>();
    }

    measureSilences();
    if (probes.isDue()) {
      startProbe();
    }
    long minMillis = MIN_SILENCE * detector.getRule().reactionMillis();
    if (silenceMillis.values().stream().anyMatch(millis -> millis >= minMillis)) {
      // Batches start at different times, and a part of the pairs would not show the sides.
      excludeSmallerSides(
          silenceMillis.keySet().stream()
              .filter(fetch -> silenceMillis.getOrDefault(fetch, 0L) >= minMillis / 2)
              .toList());
    }
    partitionedWorkers.forEach(this::bypassSegments);
  }

  private void startProbe() {
    for (Map.Entry<Fetch, Long> entry : silenceMillis.entrySet()) {
      Execution reader = entry.getKey().reader();
      StageRuntime run = jobs.findCurrentRun(reader.getBatch().stage());
      if (run != null && entry.getValue() >= detector.getRule().reactionMillis()) {
        probes.probeFetch(
            reader.getWorker(), entry.getKey().source(), run.job.state.getSubmission());
        return;
      }
    }
    if (isMeasured) {
      List<RegisteredWorker> remaining =
          workers.getWorkers().stream().filter(RegisteredWorker::isReachable).toList();
      List<RegisteredWorker> excluded =
          partitionedWorkers.stream().filter(RegisteredWorker::isServing).toList();
      if (!remaining.isEmpty() && !excluded.isEmpty()) {
        probes.repeatProbe(remaining, excluded);
      }
    }
  }

  public void handleProbeAnswer(RegisteredWorker prober, WorkerMessage.ConnectionsProbed answer) {
    List<RegisteredWorker> excluded = probes.recordAnswer(prober, answer);
    if (excluded == null) {
      return;
    }
    if (excluded.size() >= MIN_PARTITIONED_WORKER_COUNT) {
      releaseWorkers(
          partitionedWorkers.stream().filter(worker -> !excluded.contains(worker)).toList());
      quarantine =
          new Quarantine(FIRST_QUARANTINE_MILLIS, timers.getNowMillis() + FIRST_QUARANTINE_MILLIS);
      knownPairs = new UnreachablePairs<>();
      isMeasured = true;
      excludeWorkers(
          excluded.stream().filter(worker -> !partitionedWorkers.contains(worker)).toList(),
          "until they are reachable again");
      partitionedWorkers.forEach(this::bypassSegments);
    } else if (isMeasured && probes.hasCrossedSides()) {
      releaseWorkers(List.copyOf(partitionedWorkers));
      quarantine = null;
    }
  }

  private void releaseWorkers(List<RegisteredWorker> released) {
    released.forEach(
        worker -> workers.setCondition(worker, RegisteredWorker.Condition.PARTITIONED, false));
    partitionedWorkers.removeAll(released);
  }

  private boolean isQuarantineActive() {
    return quarantine != null && timers.getNowMillis() < quarantine.endTimeMillis();
  }

  /** An inferred side starts with at least half as many slots as the others. */
  private boolean hasLostRemainingSide() {
    return isMeasured
        ? countRemainingSlots() == 0
        : 4 * countRemainingSlots() < countSlots(partitionedWorkers);
  }

  /** A worker that the leader does not hear either is suspected, and needs no pairs. */
  private void measureSilences() {
    Map<Fetch, Long> previous = silenceMillis;
    silenceMillis = new LinkedHashMap<>();
    for (RegisteredWorker reader : workers.getWorkers()) {
      for (Execution execution : reader.getExecutions().values()) {
        for (BatchProgress.SourceWait wait : execution.getWaits()) {
          RegisteredWorker source = wait.silent() ? workers.findWorker(wait.workerId()) : null;
          if (source != null
              && !source.equals(reader)
              && !execution.isCancelled()
              && source.isReachable()
              && reader.isReachable()) {
            Fetch fetch = new Fetch(execution, source);
            silenceMillis.put(
                fetch, previous.getOrDefault(fetch, 0L) + config.heartbeatIntervalMillis());
          }
        }
      }
    }
  }

  private void excludeSmallerSides(List<Fetch> fetches) {
    UnreachablePairs<RegisteredWorker> pairs = new UnreachablePairs<>();
    pairs.addPairs(knownPairs);
    fetches.forEach(fetch -> pairs.addPair(fetch.reader().getWorker(), fetch.source()));
    List<List<RegisteredWorker>> sides =
        new ArrayList<>(
            pairs.findSides(
                pairs.findLargestComponent(fetches.stream().map(Fetch::source).toList())));
    sides.remove(selectRemainingSide(sides, fetches));
    List<RegisteredWorker> others =
        sides.stream().flatMap(List::stream).filter(RegisteredWorker::isReachable).toList();

    int slotCount = countSlots(others);
    if (2 * (countRemainingSlots() - slotCount) < slotCount + countSlots(partitionedWorkers)) {
      // The network is congested everywhere, or the known pairs describe an earlier partition.
      knownPairs = new UnreachablePairs<>();
    } else if (!others.isEmpty()
        && others.size() + partitionedWorkers.size() >= MIN_PARTITIONED_WORKER_COUNT) {
      knownPairs = pairs;
      long nowMillis = timers.getNowMillis();
      if (quarantine == null) {
        quarantine = new Quarantine(FIRST_QUARANTINE_MILLIS, nowMillis + FIRST_QUARANTINE_MILLIS);
      } else if (!isQuarantineActive()) {
        quarantine = Quarantine.createNext(quarantine, nowMillis);
      }
      // The next probe would reach these workers, and release them.
      isMeasured = false;
      excludeWorkers(
          others, "for %d s".formatted(Math.ceilDiv(quarantine.endTimeMillis() - nowMillis, 1000)));
    }
  }

  /** A heartbeat names only a few of the sources that a batch waits for, but counts them all. */
  private List<RegisteredWorker> selectRemainingSide(
      List<List<RegisteredWorker>> sides, List<Fetch> fetches) {
    Map<RegisteredWorker, Integer> sideSizes = new HashMap<>();
    for (Fetch fetch : fetches) {
      fetch
          .reader()
          .getWaits()
          .forEach(wait -> sideSizes.merge(fetch.source(), wait.sourceCount(), Math::max));
    }
    // Few readers are no measure of their side, which has all workers that they do not wait for.
    int sourceCount = Math.max(sideSizes.size(), Collections.max(sideSizes.values()));
    if (3 * sourceCount < workers.getConnectedWorkerCount()) {
      List<RegisteredWorker> readers =
          fetches.stream().map(fetch -> fetch.reader().getWorker()).toList();
      for (RegisteredWorker reader : readers) {
        sideSizes.putIfAbsent(reader, workers.getConnectedWorkerCount() - sourceCount);
      }
    }
    return Collections.max(
        sides,
        Comparator.<List<RegisteredWorker>, Boolean>comparing(
                side ->
                    side.stream()
                        .noneMatch(
                            worker -> worker.hasCondition(RegisteredWorker.Condition.PARTITIONED)))
            .thenComparingInt(
                side ->
                    side.stream()
                        .mapToInt(worker -> sideSizes.getOrDefault(worker, 0))
                        .reduce(side.size(), Math::max)));
  }

  private void excludeWorkers(List<RegisteredWorker> excluded, String duration) {
    if (excluded.isEmpty()) {
      return;
    }
    partitionedWorkers.addAll(excluded);
    excluded.forEach(
        worker -> workers.setCondition(worker, RegisteredWorker.Condition.PARTITIONED, true));
    for (JobRuntime job : jobs.getJobs()) {
      job.addTimelineEvent(
          TimelineKind.WORKER_UNREACHABLE,
          null,
          "%d workers, such as %s, are cut off from the others, and get no batch %s."
              .formatted(excluded.size(), excluded.getFirst().getAddress(), duration));
      job.getRuns().forEach(NetworkPartitions::revokeReaders);
    }
  }

  /** A batch that has its input may finish. */
  private static void revokeReaders(StageRuntime run) {
    run.claims.listExecutions().stream()
        .filter(
            execution -> execution.getWorker().hasCondition(RegisteredWorker.Condition.PARTITIONED))
        .filter(
            execution ->
                execution.findReport() == null
                    && (execution.getStepCount() == 0 || !execution.getWaits().isEmpty()))
        .forEach(run.claims::revokeExecution);
  }

  /**
   * The worker is idle, so it also uploads what is being recomputed, and the first to end counts.
   */
  private void bypassSegments(RegisteredWorker source) {
    Map<StageRuntime, List<Segment>> segmentsByRun = new LinkedHashMap<>();
    replicas.forEachSegment(
        source,
        (run, segment) -> {
          if (run.isNeeded() && replicas.getStage(run).isPrompt(segment, source)) {
            segmentsByRun.computeIfAbsent(run, _ -> new ArrayList<>()).add(segment);
          }
        });
    segmentsByRun.forEach(
        (run, segments) -> {
          slowSources.bypassSource(
              run,
              source,
              segments,
              TimelineKind.WORKER_UNREACHABLE,
              "is on the smaller side of a network partition");
          segments.stream()
              .filter(
                  segment ->
                      replicas.getStage(run).getHolders(segment).stream()
                          .noneMatch(RegisteredWorker::isReachable))
              .forEach(segment -> replicas.requireUpload(run, segment, source));
        });
  }

  private int countRemainingSlots() {
    return countSlots(
        workers.getWorkers().stream()
            .filter(
                worker ->
                    worker.isReachable()
                        && !worker.hasCondition(RegisteredWorker.Condition.DRAINING))
            .toList());
  }
}
