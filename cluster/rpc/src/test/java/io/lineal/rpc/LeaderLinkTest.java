package io.lineal.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LeaderLinkTest {
  /** A coordinator whose connections the test drives. */
  private static final class FakeCoordinator implements AutoCloseable {
    final BlockingQueue<MessageChannel> channels = new LinkedBlockingQueue<>();
    final Listener listener =
        Listener.startListening(
            ConnectionTest.ANY_PORT,
            TransportSecurity.NONE,
            peer -> {
              try (MessageChannel channel = new MessageChannel(peer, Thread.ofVirtual())) {
                channels.add(channel);
                channel.receiveMessage(String.class);
              }
            });

    MessageChannel announceEpoch(long epoch) throws InterruptedException {
      MessageChannel channel = channels.take();
      channel.sendMessage(new LeaderAnnouncement(epoch));
      return channel;
    }

    @Override
    public void close() {
      listener.close();
    }
  }

  private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
  private final AtomicBoolean idle = new AtomicBoolean();
  private final FakeCoordinator first = new FakeCoordinator();
  private final FakeCoordinator second = new FakeCoordinator();
  private final LeaderLink<String> link =
      new LeaderLink<>(
          List.of(first.listener.getAddress(), second.listener.getAddress()),
          TransportSecurity.NONE,
          String.class,
          new LeaderLink.Handler<>() {
            @Override
            public void onLeaderConnected(long epoch, MessageChannel channel) {
              calls.add("connected " + epoch);
            }

            @Override
            public void onMessage(String message) {
              calls.add(message);
            }

            @Override
            public void onLeaderDisconnected() {
              calls.add("disconnected");
            }

            @Override
            public boolean isIdle() {
              return idle.get();
            }
          },
          Duration.ZERO);

  @BeforeEach
  void startLink() {
    link.startConnecting();
  }

  @AfterEach
  void closeAll() {
    link.close();
    first.close();
    second.close();
  }

  @Test
  void followsAHigherEpochAndRejectsTheOldLeader() throws InterruptedException {
    first.announceEpoch(1).sendMessage("from epoch 1");
    assertNextCalls("connected 1", "from epoch 1");
    MessageChannel newLeader = second.announceEpoch(2);
    assertNextCalls("disconnected", "connected 2");

    first.announceEpoch(1).sendMessage("stale");
    // The next connection shows that the link has processed and closed the stale one.
    first.channels.take();
    newLeader.sendMessage("from epoch 2");
    assertNextCalls("from epoch 2");
  }

  @Test
  void reconnectsToTheSameLeader() throws InterruptedException {
    MessageChannel channel = second.announceEpoch(5);
    assertNextCalls("connected 5");
    channel.close();
    second.announceEpoch(5).sendMessage("again");
    assertNextCalls("disconnected", "connected 5", "again");
  }

  @Test
  void followsALowerEpochOnlyWithoutALeaderAndWithoutJobs() throws InterruptedException {
    MessageChannel lostLeader = second.announceEpoch(3);
    assertNextCalls("connected 3");
    idle.set(true);
    first.announceEpoch(1);
    MessageChannel secondAttempt = first.channels.take();
    idle.set(false);
    lostLeader.close();
    assertNextCalls("disconnected");
    secondAttempt.sendMessage(new LeaderAnnouncement(1));
    MessageChannel thirdAttempt = first.channels.take();
    assertThat(calls).isEmpty();

    idle.set(true);
    thirdAttempt.sendMessage(new LeaderAnnouncement(1));

    assertNextCalls("connected 1");
  }

  @Test
  void keepsItsSessionWhenASecondAddressAnnouncesTheSameEpoch() throws InterruptedException {
    MessageChannel session = first.announceEpoch(1);
    assertNextCalls("connected 1");

    second.announceEpoch(1).sendMessage("from the second address");
    second.channels.poll(10, TimeUnit.SECONDS);
    session.sendMessage("from the first address");

    assertNextCalls("from the first address");
  }

  private void assertNextCalls(String... expectedCalls) throws InterruptedException {
    for (String expected : expectedCalls) {
      assertThat(calls.take()).isEqualTo(expected);
    }
  }
}
