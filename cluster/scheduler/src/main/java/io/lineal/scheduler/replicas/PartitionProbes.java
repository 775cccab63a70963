package io.lineal.scheduler.replicas;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the sides of a partition. Two workers that may be cut off from each other both connect
 * to all others, and each one's side is what it reaches. The waits of batches name a few workers at
 * a time, and cannot show that a partition has ended. See journal/partitions.md.
 */
final class PartitionProbes {
  /** The workers that one prober has reached, and itself. */
  private record Side(RegisteredWorker prober, Set<RegisteredWorker> members, boolean hasStore) {
    boolean hasMember(RegisteredWorker worker) {
      return members.contains(worker);
    }
  }

  private record Probe(
      long id,
      long startMillis,
      List<RegisteredWorker> probers,
      List<RegisteredWorker> peers,
      List<Side> sides) {}

  /** In reaction times. TCP repeats a lost connection request after 1 s. */
  private static final int TIMEOUT = 2;

  /** In reaction times, from one probe's start to the next. */
  private static final int INTERVAL = 6;

  /** Changing sides repeats work, so the other side must be this many times as large. */
  private static final int SIDE_CHANGE_FACTOR = 2;

  private final Outbox outbox;
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private @Nullable Probe latestProbe;
  private boolean isExtended;
  private String storeUri = "";

  /** The prober of the side that the latest probe has kept, if it reached the store. */
  private @Nullable RegisteredWorker storeProber;

  PartitionProbes(Outbox outbox, Timers timers, WorkerPool workers, FailureDetector detector) {
    this.outbox = outbox;
    this.timers = timers;
    this.workers = workers;
    this.detector = detector;
  }

  boolean isDue() {
    return latestProbe == null
        || timers.getNowMillis() - latestProbe.startMillis()
            >= INTERVAL * detector.getRule().reactionMillis();
  }

  /** Probes a reader and its silent source, and their access to the job's checkpoints. */
  void probeFetch(RegisteredWorker reader, RegisteredWorker source, JobSubmission job) {
    storeUri =
        JobLayout.listCheckpointDirectories(job.rootUri(), job.jobId()).getFirst() + "/probe";
    startProbe(reader, source);
  }

  /**
   * Takes the workers of both sides in turn, because any one may have a fault of its own. A
   * remaining prober that reached the store stays, since one without it would change the sides.
   */
  void repeatProbe(List<RegisteredWorker> remaining, List<RegisteredWorker> excluded) {
    long id = latestProbe == null ? 0 : latestProbe.id();
    startProbe(
        storeProber != null && remaining.contains(storeProber)
            ? storeProber
            : remaining.get(Math.floorMod(id, remaining.size())),
        excluded.get(Math.floorMod(id, excluded.size())));
  }

  private void startProbe(RegisteredWorker first, RegisteredWorker second) {
    long nowMillis = timers.getNowMillis();
    List<RegisteredWorker> peers =
        workers.getWorkers().stream().filter(RegisteredWorker::isServing).toList();
    // A worker may answer an earlier leader's probe, whose ids began at an earlier time.
    long id = latestProbe == null ? nowMillis : latestProbe.id() + 1;
    latestProbe = new Probe(id, nowMillis, List.of(first, second), peers, new ArrayList<>());
    isExtended = false;
    storeProber = null;
    sendCommand(latestProbe, first, second);
    sendCommand(latestProbe, second, first);
  }

  private void sendCommand(Probe probe, RegisteredWorker prober, RegisteredWorker firstPeer) {
    List<WorkerAddress> addresses =
        Stream.concat(
                Stream.of(firstPeer),
                probe.peers().stream()
                    .filter(peer -> !peer.equals(prober) && !peer.equals(firstPeer)))
            .map(RegisteredWorker::getAddress)
            .toList();
    outbox.issueNow(
        new Command.SendMessage(
            List.of(prober.getConnectionId()),
            new CoordinatorMessage.ProbeConnections(
                probe.id(), addresses, storeUri, TIMEOUT * detector.getRule().reactionMillis())));
  }

  /** Returns whether the latest probe was between an excluded worker and a remaining one. */
  boolean hasCrossedSides() {
    return latestProbe != null
        && latestProbe.probers().stream()
            .anyMatch(prober -> prober.hasCondition(RegisteredWorker.Condition.PARTITIONED));
  }

  /**
   * Returns the workers to exclude, which are none if the probers reach each other. Returns null if
   * an answer is missing, or if the answers show no clear sides.
   */
  @Nullable List<RegisteredWorker> recordAnswer(
      RegisteredWorker prober, WorkerMessage.ConnectionsProbed answer) {
    Probe probe = latestProbe;
    if (probe == null
        || probe.id() != answer.probeId()
        || !probe.probers().contains(prober)
        || probe.sides().stream().anyMatch(side -> side.prober().equals(prober))) {
      return null;
    }
    Set<String> unreachableIds = Set.copyOf(answer.unreachableWorkerIds());
    Set<RegisteredWorker> members = new HashSet<>(probe.peers());
    members.removeIf(peer -> unreachableIds.contains(peer.getId()));
    probe.sides().add(new Side(prober, members, answer.storeReachable()));
    if (probe.sides().size() < 2) {
      return null;
    }
    Side first = probe.sides().getFirst();
    Side second = probe.sides().getLast();
    if (first.hasMember(second.prober()) && second.hasMember(first.prober())) {
      return List.of();
    }
    if (tryExtendProbe(probe, first, second) || tryExtendProbe(probe, second, first)) {
      return null;
    }
    return first.members().stream().anyMatch(second::hasMember)
        ? findUnreachableWorkers(probe.peers(), first, second)
        : findSmallerSides(probe.peers(), first, second);
  }

  /** In a one-way cut the source has reached the reader, and so has tried no other worker. */
  private boolean tryExtendProbe(Probe probe, Side source, Side reader) {
    Optional<RegisteredWorker> suspect =
        probe.peers().stream()
            .filter(peer -> !reader.hasMember(peer) && !peer.equals(source.prober()))
            .findFirst();
    if (isExtended || !source.hasMember(reader.prober()) || suspect.isEmpty()) {
      return false;
    }
    isExtended = true;
    probe.sides().remove(source);
    sendCommand(probe, source.prober(), suspect.get());
    return true;
  }

  /**
   * Returns the workers that accept no connection. Overloaded probers miss random peers, so both
   * must have missed the same ones.
   */
  private static @Nullable List<RegisteredWorker> findUnreachableWorkers(
      List<RegisteredWorker> peers, Side first, Side second) {
    List<RegisteredWorker> candidates = peers.stream().filter(RegisteredWorker::isServing).toList();
    boolean isAgreed =
        candidates.stream()
            .filter(peer -> !peer.equals(first.prober()) && !peer.equals(second.prober()))
            .allMatch(peer -> first.hasMember(peer) == second.hasMember(peer));
    List<RegisteredWorker> unreachable =
        candidates.stream()
            .filter(peer -> !first.hasMember(peer) || !second.hasMember(peer))
            .toList();
    return isAgreed && unreachable.size() < candidates.size() ? unreachable : null;
  }

  private @Nullable List<RegisteredWorker> findSmallerSides(
      List<RegisteredWorker> peers, Side first, Side second) {
    Side remaining = selectRemainingSide(first, second);
    Side other = remaining.equals(first) ? second : first;
    List<RegisteredWorker> excluded =
        peers.stream().filter(peer -> peer.isServing() && !remaining.hasMember(peer)).toList();
    boolean isOnlySideWithStore = remaining.hasStore() && !other.hasStore();
    if (!isOnlySideWithStore && 2 * countSlots(remaining) < countSlots(excluded)) {
      return null;
    }
    storeProber = remaining.hasStore() ? remaining.prober() : null;
    return excluded;
  }

  /** No job ends without the store, however many slots it has. */
  private static Side selectRemainingSide(Side first, Side second) {
    if (first.hasStore() != second.hasStore()) {
      return first.hasStore() ? first : second;
    }
    return computeWeight(first) >= computeWeight(second) ? first : second;
  }

  private static int computeWeight(Side side) {
    return countSlots(side)
        * (side.prober().hasCondition(RegisteredWorker.Condition.PARTITIONED)
            ? 1
            : SIDE_CHANGE_FACTOR);
  }

  private static int countSlots(Side side) {
    return countSlots(
        side.members().stream()
            .filter(
                worker ->
                    worker.isServing() && !worker.hasCondition(RegisteredWorker.Condition.DRAINING))
            .toList());
  }

  static int countSlots(List<RegisteredWorker> members) {
    return members.stream().mapToInt(RegisteredWorker::getSlotCount).sum();
  }
}
