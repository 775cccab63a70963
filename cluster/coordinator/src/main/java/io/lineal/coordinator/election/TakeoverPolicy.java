package io.lineal.coordinator.election;

import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.Connection;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.MessageChannel;
import io.lineal.rpc.TransportSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A standby's failure detector for the leader. See journal/failover.md for the thresholds. */
public final class TakeoverPolicy {
  /** The silence after which a leader that also fails a network probe is replaced. */
  private static final int UNREACHABLE_POLL_COUNT = 3;

  /** The time for which a reachable leader may be cut off from the store or from the workers. */
  private static final int ISOLATED_POLL_COUNT = 25;

  /** A leader with a standby stops idling once its last heartbeat in the store has this age. */
  static final Duration MAX_IDLE_SILENCE = Duration.ofSeconds(5);

  private static final long IDLE_SILENT_POLL_COUNT =
      MAX_IDLE_SILENCE.dividedBy(PeerDirectory.POLL_INTERVAL);

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  private final PeerDirectory peers;
  private final TransportSecurity security;
  private int outnumberedPollCount;

  /** The polls after the first one that followed an idle period. */
  private long activePollCount = Integer.MAX_VALUE;

  public TakeoverPolicy(PeerDirectory peers, TransportSecurity security) {
    this.peers = peers;
    this.security = security;
  }

  /** Called instead of {@link #findTakeoverReason} while the leader writes few heartbeats. */
  void recordIdlePeriod() {
    activePollCount = -1;
  }

  /**
   * Returns the reason to take over, or null if the leader works. Call it once after each poll.
   *
   * @param workerCount the workers that are connected to this standby
   */
  public @Nullable String findTakeoverReason(String leaderId, long epoch, int workerCount) {
    activePollCount++;
    PeerDirectory.Peer leader = peers.findPeer(leaderId);
    if (leader == null) {
      return "there is no leader";
    }
    boolean outnumbered = isOutnumbered(leader.presence().workerCount(), workerCount);
    outnumberedPollCount = outnumbered ? outnumberedPollCount + 1 : 0;
    if (outnumberedPollCount >= ISOLATED_POLL_COUNT) {
      return "most workers cannot reach leader " + leaderId;
    }
    // The first poll after an idle period can precede the leader's first frequent heartbeat.
    long silentPollCount = Math.min(leader.silentPollCount(), activePollCount);
    // A leader without a heartbeat since that period may have been unable to write during it.
    long missedPollCount = silentPollCount == activePollCount ? IDLE_SILENT_POLL_COUNT : 0;
    if (missedPollCount + silentPollCount >= ISOLATED_POLL_COUNT) {
      return "leader " + leaderId + " cannot write to the store";
    }
    if (silentPollCount >= UNREACHABLE_POLL_COUNT && !probeLeader(leader.presence(), epoch)) {
      return "leader " + leaderId + " is silent and unreachable";
    }
    return null;
  }

  static boolean isOutnumbered(int leaderWorkerCount, int standbyWorkerCount) {
    return standbyWorkerCount > 2 * leaderWorkerCount;
  }

  /** A slow fsync delays heartbeats, but not the announcement on the control port. */
  private boolean probeLeader(CoordinatorRegistration leader, long epoch) {
    InetSocketAddress address = Addresses.parseAddress(leader.controlAddress());
    try (Connection connection = Connection.connectTo(address, security, PROBE_TIMEOUT);
        MessageChannel channel = new MessageChannel(connection, Thread.ofVirtual())) {
      connection.setReadTimeout(PROBE_TIMEOUT);
      return channel.receiveMessage(LeaderAnnouncement.class).epoch() == epoch;
    } catch (IOException e) {
      return false;
    }
  }
}
