package io.lineal.testing.faults.commit;

import io.lineal.fixtures.FaultyProxy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Hands the commit requests of jobs to a fault, which applies and answers them. */
final class CatalogGateway {
  private static final Pattern JOB_ID = Pattern.compile("/lineal-([^/]+)/_transaction-");
  private static final Pattern TRANSIT_NAME = Pattern.compile("_lineal_new_\\w+");

  /**
   * A request whose sender waits for {@link #sendReply}.
   *
   * @param table the table that it publishes; "" if it changes only a marker
   */
  record CommitRequest(
      String jobId,
      String table,
      FaultyProxy.Forwarder forwarder,
      CompletableFuture<byte[]> reply) {
    /** Returns whether the catalog has accepted the request. */
    boolean applyRequest() throws IOException {
      return new String(forwarder.forwardRequest(), StandardCharsets.ISO_8859_1)
          .startsWith("HTTP/1.1 20");
    }

    void sendReply(int status, String body) {
      reply.complete(FaultyProxy.createErrorReply(status, body));
    }
  }

  private final BlockingQueue<CommitRequest> requests = new SynchronousQueue<>();
  private final Map<String, String> jobIdsByTransitName = new ConcurrentHashMap<>();
  private final Map<String, AtomicBoolean> releasedJobs = new ConcurrentHashMap<>();
  private volatile Predicate<CommitRequest> filter = _ -> false;
  private volatile String rejectedJobId = "";
  private volatile int rejectionStatus;

  CatalogGateway(FaultyProxy proxy) {
    proxy.setInterceptor(this::interceptRequest);
  }

  /** Returns the next request that matches, or null after the timeout. Others pass. */
  @Nullable CommitRequest takeRequest(Predicate<CommitRequest> matches, long timeoutMillis)
      throws InterruptedException {
    filter = matches;
    return requests.poll(timeoutMillis, TimeUnit.MILLISECONDS);
  }

  /** Answers all further commits and revocations of the job with {@code status} and no body. */
  void rejectJob(String jobId, int status) {
    rejectionStatus = status;
    rejectedJobId = jobId;
  }

  /**
   * Applies all further requests for the job's transactions, which other jobs may send. The reply
   * to the first is lost.
   */
  void releaseJob(String jobId) {
    releasedJobs.put(jobId, new AtomicBoolean());
  }

  private static byte[] applyWithoutReply(FaultyProxy.Forwarder forwarder) {
    try {
      var _ = forwarder.forwardRequest();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return FaultyProxy.createErrorReply(504, "");
  }

  private byte @Nullable [] interceptRequest(
      String header, byte[] body, FaultyProxy.Forwarder forwarder) {
    String json = new String(body, StandardCharsets.UTF_8);
    String path = header.split(" ", 3)[1];
    Matcher marker = JOB_ID.matcher(json);
    Matcher transit = TRANSIT_NAME.matcher(path + json);
    String transitName = transit.find() ? transit.group() : "";
    boolean hasMarker = marker.find();
    String jobId = hasMarker ? marker.group(1) : jobIdsByTransitName.get(transitName);
    if (jobId == null || header.startsWith("GET ")) {
      return null;
    }
    AtomicBoolean hasLostReply = releasedJobs.get(jobId);
    if (hasLostReply != null) {
      return hasLostReply.getAndSet(true) ? null : applyWithoutReply(forwarder);
    }
    if (jobId.equals(rejectedJobId)) {
      return FaultyProxy.createErrorReply(rejectionStatus, "");
    }
    String table = path.substring(path.lastIndexOf('/') + 1);
    if (path.endsWith("/rename")) {
      table = JsonUtil.parse(json, node -> node).at("/destination/name").asText();
    } else if (!transitName.isEmpty()) {
      // The rename is the commit of a new table.
      jobIdsByTransitName.put(transitName, jobId);
      return null;
    } else if (!json.contains("/lineal-" + jobId + "/snap-")) {
      table = "";
    }
    CommitRequest request = new CommitRequest(jobId, table, forwarder, new CompletableFuture<>());
    return filter.test(request) && requests.offer(request) ? request.reply().join() : null;
  }
}
