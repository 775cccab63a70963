package io.lineal.coordinator.leader;

import io.lineal.client.ClusterStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a coordinator comes to lead: by election in a cluster, or as the owner of one run. */
public interface Leadership extends AutoCloseable {
  /** Returns the current term, or throws a LinealException, NOT_LEADER on a standby. */
  Leader getLeader();

  /** Returns the current term without waiting for one. */
  @Nullable Leader findLeader();

  /** Returns the live coordinators that serve HTTP. */
  List<ClusterStatus.CoordinatorStatus> listCoordinators();

  @Override
  void close();
}
