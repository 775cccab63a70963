package io.lineal.coordinator.election;

import io.lineal.protocol.Addresses;
import io.lineal.protocol.Connection;
import io.lineal.protocol.LeaderAnnouncement;
import io.lineal.protocol.MessageChannel;
import io.lineal.protocol.TransportSecurity;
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

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(500);

  private final PeerDirectory peers;
  private final TransportSecurity security;
  private int outnumberedPollCount;

  public TakeoverPolicy(PeerDirectory peers, TransportSecurity security) {
    this.peers = peers;
    this.security = security;
  }

  /**
   * Returns the reason to take over, or null if the leader works. Call it once after each poll.
   *
   * @param workerCount the workers that are connected to this standby
   */
  public @Nullable String findTakeoverReason(String leaderId, long epoch, int workerCount) {
    PeerDirectory.Peer leader = peers.findPeer(leaderId);
    if (leader == null) {
      return "there is no leader";
    }
    boolean outnumbered = isOutnumbered(leader.presence().workerCount(), workerCount);
    outnumberedPollCount = outnumbered ? outnumberedPollCount + 1 : 0;
    if (outnumberedPollCount >= ISOLATED_POLL_COUNT) {
      return "most workers cannot reach leader " + leaderId;
    }
    if (leader.silentPollCount() >= ISOLATED_POLL_COUNT) {
      return "leader " + leaderId + " cannot write to the store";
    }
    if (leader.silentPollCount() >= UNREACHABLE_POLL_COUNT
        && !probeLeader(leader.presence(), epoch)) {
      return "leader " + leaderId + " is silent and unreachable";
    }
    return null;
  }

  static boolean isOutnumbered(int leaderWorkerCount, int standbyWorkerCount) {
    return standbyWorkerCount > 2 * leaderWorkerCount;
  }

  /** A slow fsync delays heartbeats, but not the announcement on the control port. */
  private boolean probeLeader(Presence leader, long epoch) {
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
