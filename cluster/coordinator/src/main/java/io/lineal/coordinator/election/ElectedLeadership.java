package io.lineal.coordinator.election;

import com.google.common.collect.Sets;
import io.lineal.client.ClusterStatus;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.leader.ControlServer;
import io.lineal.coordinator.leader.Leader;
import io.lineal.coordinator.leader.Leadership;
import io.lineal.coordinator.leader.Standby;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.TermActivity;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import io.lineal.storage.log.FencedException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Follows the log as a standby, takes over when the leader fails, and steps down when fenced. */
public final class ElectedLeadership implements Leadership {
  /** Precedes the cause in the log. {@code cluster start} stops waiting when it appears. */
  public static final String UNSUPPORTED_STATE_PREFIX = "The state directory is unusable: ";

  private static final System.Logger LOG = System.getLogger(ElectedLeadership.class.getName());
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofMillis(25);

  /**
   * Whatever a standby would act on also ends the idle period, so it only keeps up with the log.
   */
  private static final Duration IDLE_POLL_INTERVAL = Duration.ofSeconds(30);

  private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(10);

  private final CoordinatorClock clock;
  private final CoordinatorConfig config;
  private final LeaderContext context;
  private final ControlServer controlServer;
  private final @Nullable String url;
  private final PeerDirectory peers;
  private final RegistrationPublisher publisher;
  private final ExecutorService electionExecutor = Threads.createBoundedExecutor("election", 1);
  private final ScheduledExecutorService expiryExecutor = Threads.createScheduledExecutor("expiry");
  private final ScheduledExecutorService probeExecutor = Threads.createScheduledExecutor("probe");
  private final ScheduledExecutorService followExecutor = Threads.createScheduledExecutor("follow");
  private final IdleHeartbeats heartbeats;
  private final IdleSchedule pollSchedule;
  private final WriteProbe writeProbe;
  private volatile @Nullable Leader leader;
  private volatile String leaderId = "";
  private volatile boolean hasAnnouncedQuiet;

  public ElectedLeadership(
      CoordinatorConfig config,
      LeaderContext context,
      ControlServer controlServer,
      @Nullable String url) {
    this.clock = context.clock();
    heartbeats = new IdleHeartbeats(clock);
    pollSchedule = new IdleSchedule(clock);
    this.config = config;
    this.context = context;
    this.controlServer = controlServer;
    this.url = url;
    this.peers = new PeerDirectory(context.store(), context.layout().getPresenceDirectory());
    this.writeProbe = new WriteProbe(context.store(), context.coordinatorId(), clock);
    this.publisher =
        new RegistrationPublisher(
            context.store(),
            context.layout().getPresenceUri(context.coordinatorId()),
            this::createPresence,
            clock);
  }

  /** Fails at once if the store is unusable; later failures are retried. */
  public void startElection() {
    publisher.startPublishing(
        PeerDirectory.POLL_INTERVAL, this::isLogFailing, this::getMinHeartbeatInterval);
    electionExecutor.execute(this::runElectionLoop);
    Threads.repeatTask(
        followExecutor, Duration.ZERO, PeerDirectory.POLL_INTERVAL, this::followLeader);
    Threads.repeatTask(expiryExecutor, EXPIRY_INTERVAL, EXPIRY_INTERVAL, this::expireHistory);
    Threads.repeatTask(
        probeExecutor, PeerDirectory.POLL_INTERVAL, PeerDirectory.POLL_INTERVAL, this::probeTables);
  }

  @Override
  public Leader getLeader() {
    Leader current = findLeader();
    if (current != null) {
      current.awaitRecentConfirmation();
    }
    if (current == null || current.isSuperseded()) {
      throw new LinealException(
          ErrorCode.NOT_LEADER, "This coordinator is a standby, or cannot reach the store");
    }
    return current;
  }

  @Override
  public @Nullable Leader findLeader() {
    Leader current = leader;
    return current == null || current.isSuperseded() ? null : current;
  }

  @Override
  public List<ClusterStatus.CoordinatorStatus> listCoordinators() {
    // A restarted coordinator has the URL of its predecessor, whose presence may still look live.
    Map<String, ClusterStatus.CoordinatorStatus> statuses = new TreeMap<>();
    for (CoordinatorRegistration peer : peers.listLivePeers()) {
      if (peer.url() != null) {
        boolean leads = leader == null && peer.coordinatorId().equals(leaderId);
        statuses.put(
            peer.url(), new ClusterStatus.CoordinatorStatus(peer.url(), peer.pid(), leads));
      }
    }
    if (url != null) {
      long pid = ProcessHandle.current().pid();
      statuses.put(url, new ClusterStatus.CoordinatorStatus(url, pid, findLeader() != null));
    }
    return List.copyOf(statuses.values());
  }

  /** Deleting the presence lets a standby take over at its next poll. */
  @Override
  public void close() {
    followExecutor.shutdownNow();
    electionExecutor.shutdownNow();
    electionExecutor.close();
    expiryExecutor.close();
    probeExecutor.shutdownNow();
    Threads.awaitShutdown(List.of(probeExecutor));
    publisher.close();
  }

  private void runElectionLoop() {
    try {
      while (true) {
        try {
          leadUntilEnd(followUntilTakeover());
        } catch (RuntimeException | Error e) {
          if (electionExecutor.isShutdown()) {
            return;
          }
          if (e instanceof LinealException failure
              && failure.getCode() == ErrorCode.STORE_UNSUPPORTED) {
            LOG.log(Level.WARNING, UNSUPPORTED_STATE_PREFIX + failure.getMessage());
          } else {
            Threads.logFailure(e);
          }
          Thread.sleep(FAILURE_DELAY);
        }
      }
    } catch (InterruptedException e) {
      LOG.log(Level.DEBUG, "The coordinator was closed");
    }
  }

  private Leader followUntilTakeover() throws InterruptedException {
    Standby standby =
        new Standby(context, JobPlanner.createForCoordinator(config, context.store()));
    TakeoverPolicy policy = new TakeoverPolicy(peers, config.workerSecurity());
    while (true) {
      boolean isIdle = isIdle();
      pollSchedule.runIfDue(
          isIdle ? IDLE_POLL_INTERVAL : Duration.ZERO,
          () -> {
            standby.replayLog();
            leaderId = standby.getLeaderId();
            // Polled after the log: a leader writes its presence before its takeover entry.
            peers.pollPeers(isIdle);
          });
      if (isIdle) {
        policy.recordIdlePeriod();
        Thread.sleep(IDLE_CHECK_INTERVAL);
        continue;
      }
      long epoch = standby.getEpoch();
      String reason =
          leaderId.equals(context.coordinatorId())
              ? "the previous term of this coordinator failed"
              : policy.findTakeoverReason(leaderId, epoch, controlServer.getConnectionCount());
      WriteProbe.UnwritableDirectory unwritable = findLeadersUnwritableDirectory();
      if (reason == null && writeProbe.isBetterThanLeader() && unwritable != null) {
        reason = "only leader " + leaderId + " cannot write " + unwritable.uri();
      }
      Leader newLeader = reason == null ? null : takeOverEpoch(standby, epoch);
      if (newLeader != null) {
        LOG.log(Level.INFO, "Leading epoch " + newLeader.getEpoch() + " because " + reason);
        return newLeader;
      }
      Thread.sleep(PeerDirectory.POLL_INTERVAL);
    }
  }

  /** Returns null if another standby was first. The old leader's appends only cause a retry. */
  private static @Nullable Leader takeOverEpoch(Standby standby, long epoch) {
    while (standby.getEpoch() == epoch) {
      Leader newLeader = standby.takeOver();
      if (newLeader != null) {
        return newLeader;
      }
      standby.replayLog();
    }
    return null;
  }

  private void leadUntilEnd(Leader term) throws InterruptedException {
    Throwable cause;
    try {
      term.startTerm(
          controlServer,
          channel -> heartbeats.serveStandby(channel, term.getActivity(), this::isIdle));
      leaderId = context.coordinatorId();
      leader = term;
      while ((cause = term.awaitEnd(PeerDirectory.POLL_INTERVAL)) == null) {
        // A new standby ends the idle period by its heartbeats.
        if (!isIdle()) {
          Threads.runLoggingFailure(peers::pollPeers);
        }
      }
    } finally {
      leader = null;
      controlServer.endTerm();
      term.stopTerm();
    }
    if (cause instanceof FencedException) {
      LOG.log(Level.WARNING, cause.getMessage());
    } else {
      LOG.log(Level.ERROR, "The term of epoch " + term.getEpoch() + " failed", cause);
      Thread.sleep(FAILURE_DELAY);
    }
  }

  /**
   * A store may accept heartbeats and refuse log entries. Silence, also after the term has failed,
   * then lets a standby try.
   */
  private boolean isLogFailing() {
    Leader current = leader;
    return current == null ? leaderId.equals(context.coordinatorId()) : current.isLogFailing();
  }

  /** Returns whether no coordinator needs frequent heartbeats in the store. */
  private boolean isIdle() {
    Leader current = leader;
    if (current == null) {
      return heartbeats.isLeaderIdle();
    }
    Set<String> peerIds = getOtherPeerIds();
    boolean isOverdue =
        publisher.getTimeSinceHeartbeat().compareTo(TakeoverPolicy.MAX_IDLE_SILENCE) > 0;
    return current.getActivity().isQuiet()
        && heartbeats.areAllFollowing(peerIds, controlServer.getConnectionCount())
        && (peerIds.isEmpty() || !(current.mayBeFailing() || isOverdue));
  }

  private Duration getMinHeartbeatInterval() {
    if (!isIdle() || (leader != null && !hasAnnouncedQuiet)) {
      return Duration.ZERO;
    }
    return leader == null || getOtherPeerIds().isEmpty()
        ? TermActivity.IDLE_INTERVAL
        : TakeoverPolicy.MAX_IDLE_SILENCE.minusSeconds(1);
  }

  private Set<String> getOtherPeerIds() {
    return Sets.difference(peers.getPeerIds(), Set.of(context.coordinatorId()));
  }

  private void followLeader() {
    heartbeats.followLeader(
        this::findOtherLeader,
        config.workerSecurity(),
        () ->
            new IdleHeartbeats.Query(context.coordinatorId(), controlServer.getConnectionCount()));
  }

  private @Nullable CoordinatorRegistration findOtherLeader() {
    PeerDirectory.Peer peer = peers.findPeer(leaderId);
    return peer == null || leaderId.equals(context.coordinatorId()) || followExecutor.isShutdown()
        ? null
        : peer.presence();
  }

  private void probeTables() {
    Leader current = leader;
    if (current != null) {
      writeProbe.probeAsLeader(current.findRecentWriteFailure());
    } else {
      writeProbe.probeAsStandby(findLeadersUnwritableDirectory());
    }
  }

  private WriteProbe.@Nullable UnwritableDirectory findLeadersUnwritableDirectory() {
    PeerDirectory.Peer peer = peers.findPeer(leaderId);
    return peer == null || peer.presence().unwritableUri() == null
        ? null
        : new WriteProbe.UnwritableDirectory(
            peer.presence().unwritableUri(), peer.presence().mayBeEmpty());
  }

  private void expireHistory() {
    Leader current = leader;
    if (current != null) {
      current.getHistory().expireObjects(config.historyRetention(), clock);
      current
          .getMismatches()
          .expireMarks(clock.readMillis() - config.historyRetention().toMillis());
    }
  }

  private CoordinatorRegistration createPresence(long sequence) {
    CoordinatorConfig.Http http = config.http();
    InetSocketAddress address = controlServer.getAddress();
    if (http != null && address.getAddress().isAnyLocalAddress()) {
      address = InetSocketAddress.createUnresolved(http.advertisedHost(), address.getPort());
    }
    WriteProbe.UnwritableDirectory unwritable = writeProbe.findUnwritableDirectory();
    Leader current = leader;
    hasAnnouncedQuiet = current != null && current.getActivity().isQuiet();
    return new CoordinatorRegistration(
        context.coordinatorId(),
        url,
        Addresses.formatAddress(address),
        ProcessHandle.current().pid(),
        sequence,
        controlServer.getConnectionCount(),
        unwritable == null ? null : unwritable.uri(),
        unwritable != null && unwritable.mayBeEmpty(),
        hasAnnouncedQuiet);
  }
}
