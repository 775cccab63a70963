package io.lineal.cli.launch;

import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.CoordinatorConfig;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.coordinator.standalone.OpenCommits.OpenCommit;
import io.lineal.coordinator.standalone.StandaloneLeadership;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;
import io.lineal.rpc.Secret;
import io.lineal.rpc.TransportSecurity;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides the commits of killed standalone runs, for a command that runs no job itself. */
public final class KilledRuns {
  private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private KilledRuns() {}

  /** Cleans up as the next run would, and returns the URIs of the runs that are left. */
  public static List<String> resolveRuns(@Nullable String warehouse, @Nullable Path scratchRoot) {
    List<String> runUris = List.of();
    try (Stores store = Stores.create()) {
      runUris = listRuns(store, warehouse, scratchRoot);
      if (!runUris.isEmpty()) {
        cleanRuns(warehouse, scratchRoot);
        runUris = listRuns(store, warehouse, scratchRoot);
      }
    } catch (IOException | LinealException e) {
      // A user who may only read the tables still gets their history.
      System.err.println("Cannot resolve the commits of standalone runs: " + e.getMessage());
    }
    return runUris;
  }

  /**
   * Returns the commits to a table that these runs leave undecided. A live run, or another process
   * that recovers a killed one, gets some seconds to decide its commit.
   */
  public static List<OpenCommit> awaitOpenCommits(
      Store store, List<String> runUris, Predicate<TableTarget> isToTable)
      throws InterruptedException {
    List<OpenCommit> commits = listOpenCommits(store, runUris, isToTable);
    long startNanos = System.nanoTime();
    while (!commits.isEmpty() && System.nanoTime() - startNanos < DECISION_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      commits =
          listOpenCommits(store, runUris, isToTable).stream().filter(commits::contains).toList();
    }
    return commits;
  }

  private static List<OpenCommit> listOpenCommits(
      Store store, List<String> runUris, Predicate<TableTarget> isToTable) {
    List<OpenCommit> commits = new ArrayList<>();
    for (String runUri : runUris) {
      try {
        commits.addAll(OpenCommits.listCommits(store, runUri));
      } catch (LinealException e) {
        // The log is private to another user, or its run has ended and is deleting it.
        if (e.getCode() != ErrorCode.ACCESS_DENIED && !(e instanceof ObjectChangedException)) {
          throw e;
        }
      }
    }
    return commits.stream().filter(commit -> isToTable.test(commit.target())).toList();
  }

  /** Includes the runs that are alive, or that another process is cleaning. */
  private static List<String> listRuns(
      Stores store, @Nullable String warehouse, @Nullable Path scratchRoot) throws IOException {
    String scope = Objects.requireNonNullElse(warehouse, "");
    List<String> rootUris =
        StandaloneEngine.hasDurableState(warehouse)
            ? List.of(scope)
            : ScratchDirectory.listLogRoots(scratchRoot, scope).stream()
                .map(Uris::convertToUri)
                .toList();
    return rootUris.stream()
        .flatMap(
            rootUri ->
                StandaloneLeadership.listRuns(store, createConfig(rootUri).stateUri()).stream())
        .toList();
  }

  /** A standalone coordinator cleans the abandoned runs in its root when it starts. */
  private static void cleanRuns(@Nullable String warehouse, @Nullable Path scratchRoot)
      throws IOException {
    String scope = Objects.requireNonNullElse(warehouse, "");
    if (StandaloneEngine.hasDurableState(warehouse)) {
      Coordinator.start(createConfig(scope)).close();
      return;
    }
    try (ScratchDirectory scratch = ScratchDirectory.create(scratchRoot)) {
      scratch.cleanAbandonedLogs(
          scope, root -> Coordinator.start(createConfig(Uris.convertToUri(root))).close());
    }
  }

  private static CoordinatorConfig createConfig(String rootUri) {
    return CoordinatorConfig.createStandalone(
        rootUri, new TransportSecurity(Secret.generateRandom(), null), 1);
  }
}
