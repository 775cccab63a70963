package io.lineal.shuffle.transport.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.task.MemoryBudget;
import io.lineal.rpc.Connection;
import io.lineal.rpc.Listener;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.format.SegmentBytes;
import io.lineal.shuffle.format.SliceSink;
import io.lineal.shuffle.format.memory.ByteRange;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledResponsesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SOURCE_COUNT = 8;

  /** Half of a page exceeds the sockets' buffers, so the reader has begun to receive it. */
  private static final int PAGE_BYTES = 24 << 20;

  private final CountDownLatch stalledSources = new CountDownLatch(SOURCE_COUNT);
  private final Semaphore resumedSources = new Semaphore(0);
  private final AtomicLong receivedBytes = new AtomicLong();

  @Test
  void halfReceivedPagesStayWithinTheBudgetAndBlockNoOtherResponse(@TempDir Path directory)
      throws Exception {
    MemoryBudget budget = new MemoryBudget(PAGE_BYTES);
    LargePageReceiver receiver = new LargePageReceiver(budget, new LocalSegments(directory, 0));
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    long initialBytes = measureLiveBytes();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Listener listener =
            Listener.startListening(address, TransportSecurity.NONE, this::sendPage)) {
      List<Future<Boolean>> responses = new ArrayList<>();
      for (int source = 0; source < SOURCE_COUNT; source++) {
        responses.add(executor.submit(() -> readResponse(listener, receiver)));
      }
      try {
        stalledSources.await();
        assertThat(measureLiveBytes() - initialBytes).isLessThan(3L * PAGE_BYTES);
        assertThat(readResponse(listener, receiver)).isTrue();
      } finally {
        resumedSources.release(SOURCE_COUNT);
      }
      for (Future<Boolean> response : responses) {
        assertThat(response.get()).isTrue();
      }
    }
    assertThat(receivedBytes).hasValue((SOURCE_COUNT + 1L) * PAGE_BYTES);
    assertThat(budget.getReservedBytes()).isZero();
  }

  /** The first {@code SOURCE_COUNT} responses stall in the middle of their page. */
  private void sendPage(Connection peer) throws IOException {
    SegmentBytes source =
        new SegmentBytes() {
          private boolean mustStall = stalledSources.getCount() > 0;

          @Override
          public void readBytes(long offset, ByteBuffer target) {
            if (mustStall && offset >= PAGE_BYTES / 2) {
              mustStall = false;
              stalledSources.countDown();
              resumedSources.acquireUninterruptibly();
            }
            target.position(target.limit());
          }

          @Override
          public int getPreferredReadBytes() {
            return PAGE_BYTES;
          }
        };
    try (SliceSender sender = new SliceSender(peer)) {
      sender.transferPages(source, 0, PAGE_BYTES);
      sender.endSegment(true);
      sender.flushBuffer();
    }
  }

  private boolean readResponse(Listener listener, LargePageReceiver receiver) throws IOException {
    SliceSink sink =
        new SliceSink() {
          @Override
          public void beginSlice(ByteRange header, long rowCount) {}

          @Override
          public void addPages(ByteRange pages) {
            receivedBytes.addAndGet(pages.length());
          }
        };
    try (Connection connection =
            Connection.connectTo(listener.getAddress(), TransportSecurity.NONE, TIMEOUT);
        ShuffleResponse response =
            new ShuffleResponse(connection, new PollingWait(() -> TIMEOUT), receiver)) {
      return response.readSlices(sink);
    }
  }

  private static long measureLiveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
