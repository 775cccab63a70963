package io.lineal.shuffle;

import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage.FetchFailed;
import io.lineal.core.task.MemoryBudget;
import io.lineal.rpc.TransportSecurity;
import io.lineal.shuffle.format.memory.BlockPool;
import io.lineal.shuffle.routing.TransferCost;
import io.lineal.shuffle.transport.fetch.ReadEnvironment;
import io.lineal.shuffle.transport.network.LargePageReceiver;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.network.ShuffleServer;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** The shuffle services of one worker, with a real server on the loopback interface. */
final class ShuffleNode implements AutoCloseable {
  /** Holds about ten blocks, so that most tests evict some. */
  static final long INDEX_CACHE_BYTES = 48 << 10;

  final LocalSegments segments;
  final WorkerAddress address;
  final List<FetchFailed> failures = new CopyOnWriteArrayList<>();
  final MemoryBudget budget;
  final ShuffleServer server;
  final ReadEnvironment environment;

  ShuffleNode(Path directory, String workerId, long fetchBytes) {
    segments = new LocalSegments(directory.resolve(workerId), INDEX_CACHE_BYTES);
    server =
        new ShuffleServer(
            workerId,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            TransportSecurity.NONE,
            segments);
    address = new WorkerAddress(workerId, "127.0.0.1", server.getPort());
    budget = new MemoryBudget(fetchBytes);
    environment =
        new ReadEnvironment(
            address,
            segments,
            new ShuffleClient(TransportSecurity.NONE, new LargePageReceiver(budget, segments)),
            new BlockPool(),
            budget,
            new Semaphore(1),
            new TransferCost(true),
            failures::add);
  }

  @Override
  public void close() {
    server.close();
    environment.client().close();
  }
}
