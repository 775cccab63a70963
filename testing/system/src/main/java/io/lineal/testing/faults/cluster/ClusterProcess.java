package io.lineal.testing.faults.cluster;

import io.lineal.fixtures.TcpProxy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A coordinator or worker process that can be restarted, with the proxies of its connections. */
final class ClusterProcess {
  /** The kinds of connections that a partition can block. */
  enum Link {
    /** Between a worker and a coordinator. */
    CONTROL,
    /** From clients to a coordinator, or from peers to a worker. */
    INBOUND,
    STORE
  }

  /**
   * A supervised process is killed when the thread that started it ends, which this one never does.
   */
  private static final ExecutorService STARTER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

  private final String name;
  private final Path dataDirectory;
  private final ProcessBuilder command;
  private final Map<Link, List<TcpProxy>> proxies = new EnumMap<>(Link.class);
  private final AtomicBoolean reserved = new AtomicBoolean();
  private volatile @Nullable Process process;

  ClusterProcess(String name, Path directory) {
    this.name = name;
    this.dataDirectory = directory.resolve(name);
    this.command =
        new ProcessBuilder()
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()));
  }

  String getName() {
    return name;
  }

  Path getDataDirectory() {
    return dataDirectory;
  }

  ProcessBuilder getCommand() {
    return command;
  }

  void addProxy(Link link, TcpProxy proxy) {
    proxies.computeIfAbsent(link, _ -> new ArrayList<>()).add(proxy);
  }

  List<TcpProxy> getProxies(Link... links) {
    return Stream.of(links)
        .flatMap(link -> proxies.getOrDefault(link, List.of()).stream())
        .toList();
  }

  /** Reserves the node for one fault, and returns false if another fault has it. */
  boolean tryReserve() {
    return reserved.compareAndSet(false, true);
  }

  void releaseReservation() {
    reserved.set(false);
  }

  Process getProcess() {
    return Objects.requireNonNull(process, name + " has not been started");
  }

  void startIfStopped() throws IOException {
    if (process == null || !process.isAlive()) {
      try {
        process = STARTER.submit(command::start).get();
      } catch (ExecutionException | InterruptedException e) {
        throw new IOException("Cannot start " + name, e);
      }
    }
  }

  void killProcess() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }
}
