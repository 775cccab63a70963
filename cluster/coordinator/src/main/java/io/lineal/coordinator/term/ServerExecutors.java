package io.lineal.coordinator.term;

import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Uris;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;

/**
 * Gives each catalog, bucket and local warehouse its own threads, so one that hangs delays no
 * other. Thread-safe.
 */
public final class ServerExecutors {
  private final LeaderTerm term;
  private final int threadCount;
  private final Map<List<String>, ThreadPoolExecutor> executors = new HashMap<>();

  public ServerExecutors(LeaderTerm term, int threadCount) {
    this.term = term;
    this.threadCount = threadCount;
  }

  /** {@code tableUris} are the URLs, directories or metadata files that the task uses. */
  public synchronized void executeTask(
      String name, List<TableTarget> targets, Stream<String> tableUris, LeaderTerm.Loop task) {
    // Finding the mount of a local table could hang, so its parent directory stands for it.
    Stream<String> servers =
        tableUris
            .map(uri -> Uris.isLocal(uri) ? Uris.LOCAL_ROOT_URI : Uris.getServerUri(uri))
            .distinct()
            .flatMap(
                server ->
                    Uris.isLocal(server)
                        ? listDirectoryUris(targets).stream()
                            .map(uri -> uri.substring(0, uri.lastIndexOf('/') + 1))
                            .distinct()
                        : Stream.of(server));
    executors.values().removeIf(term::removeIfIdle);
    ExecutorService executor =
        executors.computeIfAbsent(
            Stream.concat(Stream.of(name), servers).toList(),
            _ -> term.createTransientExecutor(name, threadCount));
    // The end of the term may have missed a new executor.
    if (!term.hasEnded()) {
      term.executeBlockingTask(executor, task);
    }
  }

  public static List<String> listDirectoryUris(List<TableTarget> targets) {
    return Stream.concat(
            targets.stream().map(TableTarget::location),
            targets.stream().filter(JobLayout::hasExternalData).map(TableTarget::dataLocation))
        .toList();
  }
}
