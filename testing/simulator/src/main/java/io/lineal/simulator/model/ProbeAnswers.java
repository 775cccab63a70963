package io.lineal.simulator.model;

import io.lineal.core.message.CoordinatorMessage.ProbeConnections;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage.ConnectionsProbed;
import java.util.List;
import java.util.function.Predicate;

/** How a worker of either model answers a probe. */
public final class ProbeAnswers {
  private ProbeAnswers() {}

  public static ConnectionsProbed createAnswer(
      ProbeConnections probe, Predicate<String> isReachable, boolean isStoreReachable) {
    List<String> peerIds = probe.peers().stream().map(WorkerAddress::workerId).toList();
    return isReachable.test(peerIds.getFirst())
        ? new ConnectionsProbed(probe.probeId(), List.of(), true)
        : new ConnectionsProbed(
            probe.probeId(),
            peerIds.stream().filter(isReachable.negate()).toList(),
            isStoreReachable);
  }

  public static long getDelayMillis(ProbeConnections probe, ConnectionsProbed answer) {
    return answer.unreachableWorkerIds().isEmpty() ? 1 : probe.timeoutMillis();
  }
}
