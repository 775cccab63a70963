package io.lineal.simulator.timed;

import io.lineal.simulator.engine.VirtualEventLoop;
import java.util.ArrayList;
import java.util.List;

/** Work that uses several resources at once, and ends when the slowest has served it. */
final class ResourceOperation {
  private final VirtualEventLoop loop;
  private final Runnable listener;
  private final List<Bandwidth.Request> requests = new ArrayList<>();
  private int pendingCount;
  private boolean cancelled;

  /** The listener runs in a later event, so the caller can add the resources first. */
  ResourceOperation(VirtualEventLoop loop, Runnable listener) {
    this.loop = loop;
    this.listener = listener;
    addLatency(0);
  }

  ResourceOperation addLatency(long millis) {
    pendingCount++;
    loop.scheduleAction(millis, this::completePart);
    return this;
  }

  ResourceOperation addRequest(Bandwidth resource, double units) {
    if (units > 0) {
      pendingCount++;
      requests.add(resource.startRequest(units, this::completePart));
    }
    return this;
  }

  double getRemainingShare() {
    double share = 0;
    for (Bandwidth.Request request : requests) {
      share = Math.max(share, request.getRemainingShare());
    }
    return share;
  }

  void cancelOperation() {
    cancelled = true;
    requests.forEach(Bandwidth.Request::cancelRequest);
  }

  private void completePart() {
    if (--pendingCount == 0 && !cancelled) {
      listener.run();
    }
  }
}
