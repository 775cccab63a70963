package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchProgress;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TaskClaims;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.policy.ReadRate;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Applies {@link BreakEvenRule} to the workers that readers wait for. The alternative to a holder
 * is another copy, a recomputation, or else an upload. Only a holder that no reader has heard from
 * for a whole lease, and that has no alternative, is given up.
 */
public final class SlowSources {
  private record Source(StageRuntime producer, RegisteredWorker worker) {}

  /** The delay that one holder has caused to one job. */
  private static final class SourceDelay {
    double millis;

    /** The value of {@code millis} at which its segments of each stage were last bypassed. */
    final Map<Integer, Double> bypassedAtMillis = new HashMap<>();

    /** The first workers that have shown the delay. */
    final Set<RegisteredWorker> witnesses = new HashSet<>();
  }

  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CheckpointScopes scopes;
  private final CopySpeeds copySpeeds;
  private final PeerCopies peerCopies;
  private final Map<JobRuntime, Map<RegisteredWorker, SourceDelay>> delaysByJob =
      new LinkedHashMap<>();

  private final Map<StageRuntime, ReadRate> readRates = new HashMap<>();

  /** When all batches of a consumer began to wait for silent sources. */
  private Map<StageRuntime, Long> blockedSinceMillis = new HashMap<>();

  public SlowSources(
      SchedulerConfig config,
      Timers timers,
      WorkerPool workers,
      FailureDetector detector,
      RunningJobs jobs,
      ReplicaMap replicas,
      CheckpointScopes scopes,
      CopySpeeds copySpeeds,
      PeerCopies peerCopies) {
    this.config = config;
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
    this.jobs = jobs;
    this.replicas = replicas;
    this.scopes = scopes;
    this.copySpeeds = copySpeeds;
    this.peerCopies = peerCopies;
  }

  /**
   * Charges the sources that a batch of {@code consumer} has waited for since its last heartbeat.
   */
  public void recordWaits(StageRuntime consumer, Execution execution) {
    boolean suggestsPartition = NetworkPartitions.suggestsPartition(execution, workers);
    for (BatchProgress.SourceWait wait : execution.getWaits()) {
      StageRuntime producer = consumer.job.findRun(wait.stageId());
      RegisteredWorker source = workers.findWorker(wait.workerId());
      if (producer == null || source == null) {
        continue;
      }
      if (!wait.silent()) {
        detector.observeTransfer(source);
      }
      if (isBeingReplaced(producer, source)) {
        if (replicas.getStage(producer).isRepairAwaited()) {
          continue;
        }
        // Repairs of repairs would otherwise find every slot taken by a batch that waits for them.
        consumer.claims.postponeExecution(execution);
        return;
      }
      ReadRate rate = readRates.get(consumer);
      if (suggestsPartition || (rate != null && rate.isAtFullSpeed())) {
        continue;
      }
      // Each running batch stands for an equal share of the stage's time, and each source for an
      // equal share of the batch's.
      chargeSource(
          producer.job,
          source,
          execution.getWorker(),
          (double) config.heartbeatIntervalMillis()
              / wait.sourceCount()
              / Math.clamp(consumer.claims.getClaims().size(), 1, workers.getPlanningSlotCount()));
    }
  }

  /**
   * Charges a holder whose intact segment a reader found damaged, which cost the reader a retry.
   */
  public void recordCorruptTransfer(
      StageRuntime producer, RegisteredWorker source, RegisteredWorker reader) {
    chargeSource(
        producer.job,
        source,
        reader,
        (double) config.reactionMillis() / workers.getPlanningSlotCount());
  }

  /** Charges a worker that has returned from a silence, in which it served nothing. */
  public void recordSilence(RegisteredWorker worker, long silenceMillis) {
    workers.raiseSlowdown(worker, detector.getRule().computeSlowdown((double) silenceMillis, 0));
    jobs.getJobs().forEach(job -> chargeSource(job, worker, worker, (double) silenceMillis));
  }

  private void chargeSource(
      JobRuntime job, RegisteredWorker source, RegisteredWorker witness, double millis) {
    SourceDelay delay =
        delaysByJob
            .computeIfAbsent(job, _ -> new LinkedHashMap<>())
            .computeIfAbsent(source, _ -> new SourceDelay());
    delay.millis += millis;
    if (!isConfirmed(source, delay)) {
      delay.witnesses.add(witness);
    }
  }

  /** One reader alone is as likely to be the cause, and the duplicate of its batch will tell. */
  private boolean isConfirmed(RegisteredWorker source, SourceDelay delay) {
    return delay.witnesses.contains(source)
        || delay.witnesses.size() >= Math.clamp(workers.getConnectedWorkerCount() - 1, 1, 2);
  }

  private boolean isBeingReplaced(StageRuntime producer, RegisteredWorker source) {
    StageReplicas stage = replicas.getStage(producer);
    return producer.isRecomputable()
        && stage.hasUnreadableSegments()
        && listSegments(producer, source).stream().anyMatch(stage::isUnreadable);
  }

  public void reviewSources() {
    delaysByJob.keySet().removeIf(job -> !jobs.isRunning(job));
    readRates.keySet().removeIf(run -> !run.isActive() || jobs.findCurrentRun(run.getId()) == null);
    delaysByJob.forEach(this::reviewDelays);
    Map<StageRuntime, Long> previous = blockedSinceMillis;
    blockedSinceMillis = new HashMap<>();
    for (JobRuntime job : jobs.getJobs()) {
      for (StageRuntime run : job.getRuns()) {
        sampleReadRate(run);
        if (isBlocked(run) && !replicas.isAnyInputAwaited(run)) {
          long sinceMillis = previous.getOrDefault(run, timers.getNowMillis());
          if (timers.getNowMillis() - sinceMillis < detector.getLeaseMillis()) {
            blockedSinceMillis.put(run, sinceMillis);
          } else {
            unblockConsumer(run);
          }
        }
        if (replicas.getStage(run).hasBypassedHolders()) {
          replicas.getStage(run).setRepairPossible(canRecompute(run));
          withholdSegments(run);
        }
      }
    }
  }

  /**
   * Rows without another source cross the slow link only once: if the consumers have more than one
   * full read left, the upload gets the link to itself. That stalls them, so the holder must first
   * have delayed them for longer than a normal upload takes.
   */
  private void withholdSegments(StageRuntime producer) {
    boolean readRepeatedly = !producer.isRecomputable() && sumRemainingReads(producer) > 1;
    Map<RegisteredWorker, Boolean> verdicts = new HashMap<>();
    replicas
        .getStage(producer)
        .withholdSegments(
            (id, holder) ->
                readRepeatedly
                    && (peerCopies.isInFlight(id) || replicas.getWorker(holder).isUploading(id))
                    && verdicts.computeIfAbsent(holder, _ -> isUploadFaster(producer, holder)));
  }

  private static double sumRemainingReads(StageRuntime producer) {
    return producer.job.state.getGraph().getConsumers(producer.stage.getId()).stream()
        .mapToDouble(
            consumerId -> {
              AttemptState attempt = producer.job.state.getStage(consumerId).findAttempt();
              return attempt == null
                  ? 1
                  : 1 - (double) attempt.getAcceptedTaskCount() / attempt.getTaskCount();
            })
        .sum();
  }

  private boolean isUploadFaster(StageRuntime producer, RegisteredWorker holder) {
    SourceDelay delay = delaysByJob.getOrDefault(producer.job, Map.of()).get(holder);
    double byteCount =
        listSegments(producer, holder).stream()
            .filter(segment -> !segment.checkpointed())
            .mapToDouble(segment -> (double) segment.sizes().sumBytes())
            .sum();
    return delay != null
        && detector
            .getRule()
            .shouldStartAlternative(
                delay.millis,
                0,
                copySpeeds.estimateUploadMillis(producer.getId(), byteCount).orElse(0));
  }

  /** Compares a stage's reading with the writing of its largest input. */
  private void sampleReadRate(StageRuntime run) {
    AttemptState producer =
        run.attempt.getInputs().stream()
            .map(input -> run.job.state.getStage(input.stageId()).findAttempt())
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(attempt -> attempt.getMetrics().outputBytes()))
            .orElse(null);
    if (producer != null && run.isActive()) {
      long writeMillis = Math.max(1, producer.getSealTimeMillis() - producer.getStartTimeMillis());
      readRates
          .computeIfAbsent(run, _ -> new ReadRate())
          .addSample(
              run.attempt.getMetrics().shuffleReadBytes(),
              timers.getNowMillis(),
              (double) producer.getMetrics().outputBytes() / (double) writeMillis,
              workers.getConnectedWorkerCount());
    }
  }

  private void reviewDelays(JobRuntime job, Map<RegisteredWorker, SourceDelay> delays) {
    delays
        .keySet()
        .removeIf(worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
    BreakEvenRule rule = detector.getRule();
    double totalMillis = delays.values().stream().mapToDouble(delay -> delay.millis).sum();
    delays.forEach(
        (source, delay) -> {
          int otherSlotCount = Math.max(1, workers.getSlotCount() - source.getSlotCount());
          double typicalMillis =
              (totalMillis - delay.millis) * source.getSlotCount() / otherSlotCount;
          if (isConfirmed(source, delay)
              && rule.shouldStartAlternative(delay.millis, typicalMillis, 0)) {
            for (StageRuntime producer : job.getRuns()) {
              List<Segment> segments = listPromptSegments(producer, source);
              double settledMillis =
                  delay.bypassedAtMillis.getOrDefault(producer.stage.getId(), 0.0);
              if (!segments.isEmpty()
                  && rule.shouldStartAlternative(
                      delay.millis,
                      Math.max(typicalMillis, settledMillis),
                      estimateAlternativeMillis(producer, segments))) {
                if (delay.bypassedAtMillis.isEmpty()) {
                  scopes.recordLoss();
                }
                delay.bypassedAtMillis.put(producer.stage.getId(), delay.millis);
                // Each of its segments delays all workers, which outweighs whatever work it could
                // do.
                workers.raiseSlowdown(
                    source,
                    rule.computeSlowdown(
                        (delay.millis - typicalMillis) * workers.getConnectedWorkerCount(), 0));
                bypassSource(
                    producer,
                    source,
                    segments,
                    TimelineKind.WORKER_SLOW,
                    "has delayed the job by %d ms".formatted((long) delay.millis));
              }
            }
          }
        });
  }

  /** A segment that was recomputed before counts that work again, so repeated repairs get rarer. */
  private double estimateAlternativeMillis(StageRuntime producer, List<Segment> segments) {
    if (!producer.isRecomputable()) {
      return 0;
    }
    long taskCount =
        segments.stream()
            .filter(segment -> !segment.checkpointed())
            .mapToLong(segment -> segment.getTasks().getTaskCount())
            .sum();
    double taskMillis =
        producer.attempt.getMetrics().wallNanos() / 1e6 / producer.attempt.getTaskCount();
    return taskCount == 0
        ? 0
        : taskMillis
            * Math.ceilDiv(
                taskCount + producer.stage.getRecomputedTaskCount(),
                workers.getPlanningSlotCount());
  }

  void bypassSource(
      StageRuntime producer,
      RegisteredWorker source,
      List<Segment> segments,
      TimelineKind kind,
      String reason) {
    StageReplicas stage = replicas.getStage(producer);
    boolean repairPossible = canRecompute(producer);
    stage.setRepairPossible(repairPossible);
    for (Segment segment : segments) {
      stage.bypassHolder(segment, source);
      // A copy to a peer that is in flight already crosses the slow link.
      if (!repairPossible && !peerCopies.isInFlight(segment.id())) {
        replicas.requireUpload(
            producer, segment, Objects.requireNonNull(stage.findHolder(segment)));
      }
    }
    producer.job.addTimelineEvent(
        kind,
        producer.stage.getId(),
        "Worker %s %s, so its %d segments are read elsewhere if possible."
            .formatted(source.getAddress(), reason, segments.size()));
    if (producer.stage.getRecomputedTaskCount() > producer.attempt.getTaskCount()) {
      scopes.enableCheckpointing(producer.job, "a stage is recomputed repeatedly");
    }
  }

  /** Returns whether the stage's tasks can run again without a rollback or a suspected worker. */
  private boolean canRecompute(StageRuntime run) {
    BitSet stageIds = new BitSet();
    stageIds.set(run.stage.getId());
    for (int stageId = run.stage.getId();
        stageId > 0;
        stageId = stageIds.previousSetBit(stageId - 1)) {
      StageRuntime next = run.job.findRun(stageId);
      if (next == null || next.equals(run) || !replicas.isReadable(next)) {
        if (next == null || !next.isRecomputable()) {
          return false;
        }
        stageIds.or(run.job.state.getGraph().getProducers(stageId));
      }
    }
    return true;
  }

  private boolean isBlocked(StageRuntime consumer) {
    boolean blocked = false;
    for (TaskClaims.Claim claim : consumer.claims.getClaims()) {
      for (Execution execution : claim.executions()) {
        if (execution.getWorker().isServing()
            && execution.getAgeMillis(timers.getNowMillis()) > 0) {
          if (!execution.isWaitingForSilentSource()) {
            return false;
          }
          blocked = true;
        }
      }
    }
    return blocked;
  }

  /**
   * When many sources are silent, as in a split network, none stands out, so all are bypassed. If
   * they already are, the one that blocks the most batches is given up, unless it can still upload.
   */
  private void unblockConsumer(StageRuntime consumer) {
    scopes.enableCheckpointing(consumer.job, "a worker is unreachable");
    Map<Source, Integer> readerCounts = countBlockedReaders(consumer);
    boolean bypassed = false;
    for (Source source : readerCounts.keySet()) {
      List<Segment> segments = listPromptSegments(source.producer(), source.worker());
      if (!segments.isEmpty()) {
        bypassSource(
            source.producer(),
            source.worker(),
            segments,
            TimelineKind.WORKER_UNREACHABLE,
            "does not answer its readers");
        bypassed = true;
      }
    }
    if (!bypassed) {
      readerCounts.entrySet().stream()
          .filter(entry -> !replicas.getWorker(entry.getKey().worker()).isUploading())
          .filter(
              entry -> !listSegments(entry.getKey().producer(), entry.getKey().worker()).isEmpty())
          .max(Map.Entry.comparingByValue())
          .ifPresent(entry -> giveUpSource(entry.getKey()));
    }
  }

  private Map<Source, Integer> countBlockedReaders(StageRuntime consumer) {
    Map<Source, Integer> readerCounts = new LinkedHashMap<>();
    for (Execution execution : consumer.claims.listExecutions()) {
      for (BatchProgress.SourceWait wait : execution.getWaits()) {
        StageRuntime producer = consumer.job.findRun(wait.stageId());
        RegisteredWorker worker = workers.findWorker(wait.workerId());
        if (wait.silent() && producer != null && worker != null && worker.isServing()) {
          readerCounts.merge(new Source(producer, worker), 1, Integer::sum);
        }
      }
    }
    return readerCounts;
  }

  /** Its files stay, because nothing shows that they are damaged (invariant 8). */
  private void giveUpSource(Source source) {
    StageRuntime producer = source.producer();
    List<Segment> segments = listSegments(producer, source.worker());
    segments.forEach(segment -> replicas.getStage(producer).removeHolder(segment, source.worker()));
    workers.raiseSlowdown(
        source.worker(),
        detector
            .getRule()
            .computeSlowdown(
                (double) detector.getLeaseMillis() * workers.getConnectedWorkerCount(), 0));
    producer.job.addTimelineEvent(
        TimelineKind.WORKER_UNREACHABLE,
        producer.stage.getId(),
        "Worker %s has neither answered its readers nor uploaded for %d ms, so its %d segments are lost."
            .formatted(source.worker().getAddress(), detector.getLeaseMillis(), segments.size()));
  }

  private List<Segment> listSegments(StageRuntime producer, RegisteredWorker source) {
    return replicas.getSegments(source).stream()
        .filter(id -> id.stage().equals(producer.getId()))
        .map(producer::getHeldSegment)
        .toList();
  }

  private List<Segment> listPromptSegments(StageRuntime producer, RegisteredWorker source) {
    StageReplicas stage = replicas.getStage(producer);
    return listSegments(producer, source).stream()
        .filter(segment -> stage.isPrompt(segment, source))
        .toList();
  }
}
