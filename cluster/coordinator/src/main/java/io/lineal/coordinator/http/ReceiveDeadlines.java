package io.lineal.coordinator.http;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.NanoTime;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Closes a connection whose request does not arrive in time. Jetty has only an idle timeout, which
 * each byte restarts.
 */
final class ReceiveDeadlines implements Connection.Listener {
  private static final Scheduler.Task NO_DEADLINE = () -> false;

  private final Scheduler scheduler;
  private final Duration timeout;
  private final Map<Connection, Scheduler.Task> deadlines = new ConcurrentHashMap<>();

  ReceiveDeadlines(Scheduler scheduler, Duration timeout) {
    this.scheduler = scheduler;
    this.timeout = timeout;
  }

  @Override
  public void onOpened(Connection connection) {
    // With TLS, this is also called for the connection that carries the encrypted bytes.
    if (connection instanceof ConnectionMetaData) {
      deadlines.put(connection, scheduleClose(connection, timeout));
    }
  }

  @Override
  public void onClosed(Connection connection) {
    Scheduler.Task deadline = deadlines.remove(connection);
    if (deadline != null) {
      deadline.cancel();
    }
  }

  void recordHeaders(Request request, boolean hasBody) {
    Duration remaining = timeout.minusNanos(NanoTime.since(request.getBeginNanoTime()));
    replaceDeadline(
        request, hasBody ? scheduleClose(getConnection(request), remaining) : NO_DEADLINE);
  }

  void recordBody(Request request) {
    replaceDeadline(request, NO_DEADLINE);
  }

  /** Starts the time for the headers of the connection's next request. */
  void recordResponse(Request request) {
    replaceDeadline(request, scheduleClose(getConnection(request), timeout));
  }

  private void replaceDeadline(Request request, Scheduler.Task deadline) {
    Scheduler.Task previous = deadlines.replace(getConnection(request), deadline);
    (previous == null ? deadline : previous).cancel();
  }

  private Scheduler.Task scheduleClose(Connection connection, Duration delay) {
    return scheduler.schedule(() -> connection.getEndPoint().close(), delay);
  }

  private static Connection getConnection(Request request) {
    return request.getConnectionMetaData().getConnection();
  }
}
