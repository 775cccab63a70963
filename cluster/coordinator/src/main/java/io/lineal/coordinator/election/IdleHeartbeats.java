package io.lineal.coordinator.election;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.leader.ControlServer;
import io.lineal.coordinator.term.TermActivity;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.Connection;
import io.lineal.rpc.LeaderAnnouncement;
import io.lineal.rpc.MessageChannel;
import io.lineal.rpc.TransportSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heartbeats between a leader and its standbys on the control port. While they confirm that the
 * cluster is idle, all coordinators use the store rarely. They decide no takeover: any doubt only
 * restores the polls of the store. See journal/idle-cluster.md.
 */
final class IdleHeartbeats {
  record Query(String coordinatorId, int workerCount) {}

  record Reply(boolean isIdle) {}

  private record Follower(int workerCount, long queryNanos) {}

  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final Duration LEASE = PeerDirectory.POLL_INTERVAL;
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(2);

  private final CoordinatorClock clock;
  private final Map<String, Follower> followers = new ConcurrentHashMap<>();
  private volatile long leaseEndNanos;

  IdleHeartbeats(CoordinatorClock clock) {
    this.clock = clock;
    leaseEndNanos = clock.readNanos();
  }

  /** As a standby, returns whether the leader has just said that the cluster is idle. */
  boolean isLeaderIdle() {
    return clock.readNanos() - leaseEndNanos < 0;
  }

  /**
   * As the leader, returns whether exactly {@code peerIds} get its heartbeats, and none of them has
   * so many workers that it would take over.
   */
  boolean areAllFollowing(Set<String> peerIds, int workerCount) {
    followers.values().removeIf(peer -> clock.readNanos() - peer.queryNanos() > LEASE.toNanos());
    return followers.keySet().equals(peerIds)
        && followers.values().stream()
            .noneMatch(peer -> TakeoverPolicy.isOutnumbered(workerCount, peer.workerCount()));
  }

  /** Answers a standby until its connection or the term ends. */
  void serveStandby(MessageChannel channel, TermActivity activity, BooleanSupplier isIdle)
      throws IOException {
    try {
      while (true) {
        Query query = channel.receiveMessage(Query.class);
        followers.put(query.coordinatorId(), new Follower(query.workerCount(), clock.readNanos()));
        activity.awaitActivity(INTERVAL);
        channel.sendMessage(new Reply(isIdle.getAsBoolean()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Exchanges heartbeats until the connection fails, or {@code leaderFinder} finds another. */
  void followLeader(
      Supplier<@Nullable CoordinatorRegistration> leaderFinder,
      TransportSecurity security,
      Supplier<Query> query) {
    CoordinatorRegistration leader = leaderFinder.get();
    if (leader == null) {
      return;
    }
    try (Connection connection =
            Connection.connectTo(
                Addresses.parseAddress(leader.controlAddress()), security, CONNECTION_TIMEOUT);
        MessageChannel channel = new MessageChannel(connection, Thread.ofVirtual())) {
      connection.setReadTimeout(CONNECTION_TIMEOUT);
      channel.sendMessage(ControlServer.STANDBY_GREETING);
      var _ = channel.receiveMessage(LeaderAnnouncement.class);
      for (CoordinatorRegistration current = leader;
          current != null && current.coordinatorId().equals(leader.coordinatorId());
          current = leaderFinder.get()) {
        channel.sendMessage(query.get());
        boolean isIdle = channel.receiveMessage(Reply.class).isIdle();
        leaseEndNanos = clock.readNanos() + (isIdle ? LEASE.toNanos() : 0);
      }
    } catch (IOException _) {
      // The polls of the store decide whether the leader has failed.
    } finally {
      leaseEndNanos = clock.readNanos();
    }
  }
}
