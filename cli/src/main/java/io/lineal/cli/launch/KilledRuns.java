package io.lineal.cli.launch;

import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.CoordinatorConfig;
import io.lineal.coordinator.standalone.StandaloneLeadership;
import io.lineal.core.error.LinealException;
import io.lineal.protocol.Secret;
import io.lineal.protocol.TransportSecurity;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides the commits of killed standalone runs, for a command that runs no job itself. */
public final class KilledRuns {
  private KilledRuns() {}

  /** Cleans up as the next run would, and returns the URIs of the runs that are left. */
  public static List<String> resolveRuns(@Nullable String warehouse, @Nullable Path scratchRoot)
      throws IOException {
    if (warehouse != null && StandaloneEngine.hasDurableState(warehouse)) {
      return resolveRuns(warehouse);
    }
    List<String> runUris = new ArrayList<>();
    try (ScratchDirectory scratch = ScratchDirectory.create(scratchRoot)) {
      scratch.cleanAbandonedLogs(
          Objects.requireNonNullElse(warehouse, ""),
          root -> runUris.addAll(resolveRuns(Uris.convertToUri(root))));
    }
    return runUris;
  }

  private static List<String> resolveRuns(String rootUri) {
    CoordinatorConfig config =
        CoordinatorConfig.createStandalone(
            rootUri, new TransportSecurity(Secret.generateRandom(), null), 1);
    List<String> runUris = List.of();
    try (Stores store = Stores.create()) {
      runUris = StandaloneLeadership.listRuns(store, config.stateUri());
      if (!runUris.isEmpty()) {
        Coordinator.start(config).close();
        runUris = StandaloneLeadership.listRuns(store, config.stateUri());
      }
    } catch (LinealException e) {
      // A user who may only read the tables still gets their history.
      System.err.printf("Cannot resolve the standalone runs of %s: %s%n", rootUri, e.getMessage());
    }
    return runUris;
  }
}
