package io.lineal.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lineal.client.HttpTransport.BodyReader;
import io.lineal.client.HttpTransport.Request;
import io.lineal.client.LeaderLocator.Endpoint;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.Field;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP client. Every request is idempotent, and is retried across leader changes. If a call
 * makes no progress within the retry timeout, it fails with OUTCOME_UNKNOWN when a job may exist,
 * and with COORDINATOR_UNAVAILABLE otherwise.
 */
public final class LinealClient implements JobService {
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(60);

  private static final long MAX_POLL_MILLIS = 2000;
  private static final String API = "/api/v1";

  /** A store error of a read concerns history or results. */
  private static final Set<ErrorCode> RETRYABLE_CODES =
      Set.of(ErrorCode.NOT_LEADER, ErrorCode.STORE_UNAVAILABLE);

  private final HttpTransport transport;
  private final LeaderLocator locator;
  private final Duration retryTimeout;

  public LinealClient(List<String> coordinatorUrls, @Nullable String token) {
    this(coordinatorUrls, token, null, DEFAULT_RETRY_TIMEOUT);
  }

  /** A null {@code tls} trusts the JDK's certificate authorities. */
  public LinealClient(
      List<String> coordinatorUrls,
      @Nullable String token,
      @Nullable SSLContext tls,
      Duration retryTimeout) {
    this(coordinatorUrls, () -> token, false, tls, retryTimeout);
  }

  /**
   * Creates a client for a token that the user did not give, so that even the servers at {@code
   * coordinatorUrls} must prove that they have it. Each probe calls {@code tokenSupplier}.
   */
  public static LinealClient createWithTokenSupplier(
      List<String> coordinatorUrls,
      Supplier<@Nullable String> tokenSupplier,
      @Nullable SSLContext tls,
      Duration retryTimeout) {
    return new LinealClient(coordinatorUrls, tokenSupplier, true, tls, retryTimeout);
  }

  private LinealClient(
      List<String> coordinatorUrls,
      Supplier<@Nullable String> tokenSupplier,
      boolean isTokenGenerated,
      @Nullable SSLContext tls,
      Duration retryTimeout) {
    this.transport = new HttpTransport(tls);
    this.locator = new LeaderLocator(coordinatorUrls, tokenSupplier, isTokenGenerated, transport);
    this.retryTimeout = retryTimeout;
  }

  @Override
  public JobStatus submitJob(JobRequest request) {
    return new SubmitCall(transport, locator, retryTimeout, request).submitJob();
  }

  @Override
  public JobStatus waitForJob(String jobId, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      long remainingMillis =
          TimeUnit.MILLISECONDS.convert(timeout.minusNanos(System.nanoTime() - startNanos));
      long waitMillis = Math.clamp(remainingMillis, 0, MAX_POLL_MILLIS);
      String path = getJobPath(jobId) + "?wait_millis=" + waitMillis;
      JobStatus status = fetchStatus(jobId, new Request(path, null), waitMillis);
      if (status.state().isTerminal() || remainingMillis <= MAX_POLL_MILLIS) {
        return status;
      }
    }
  }

  @Override
  public JobStatus redactJob(String jobId) {
    return fetchStatus(
        jobId, new Request(getJobPath(jobId) + "/redact", HttpTransport.encodeBody(Map.of())), 0);
  }

  @Override
  public JobStatus cancelJob(String jobId) {
    return fetchStatus(
        jobId, new Request(getJobPath(jobId) + "/cancel", HttpTransport.encodeBody(Map.of())), 0);
  }

  @Override
  public JobPage searchJobs(JobFilter filter, int limit, @Nullable String beforeJobId) {
    Map<String, @Nullable Object> parameters = filter.formatParameters();
    parameters.put("before", beforeJobId);
    StringBuilder path = new StringBuilder(API + "/job-search?limit=" + limit);
    parameters.forEach(
        (name, value) ->
            path.append(value == null ? "" : "&" + name + "=" + encodeComponent(value.toString())));
    return sendWithRetries(
        new Request(path.toString(), null), 0, body -> HttpTransport.readJson(body, JobPage.class));
  }

  @Override
  public void readResult(String jobId, long offset, Consumer<List<@Nullable Object>> rowConsumer) {
    List<Field> schema = Objects.requireNonNullElse(getJobStatus(jobId).resultSchema(), List.of());
    AtomicLong nextRow = new AtomicLong(offset);
    String path = getJobPath(jobId) + "/result?offset=";
    BodyReader<Boolean> reader =
        body -> {
          try (JsonParser parser = ResultJson.createParser(body)) {
            if (parser.nextToken() != JsonToken.START_ARRAY) {
              throw new IOException("The result of job " + jobId + " is not a JSON array");
            }
            while (parser.nextToken() != JsonToken.END_ARRAY) {
              rowConsumer.accept(ResultJson.readRow(parser, schema));
              nextRow.incrementAndGet();
            }
            return true;
          }
        };
    new RetryPolicy(retryTimeout, RetryPolicy.MIN_RESPONSE_TIMEOUT, RETRYABLE_CODES)
        .runAttempts(
            nextRow::get,
            timeout -> sendRequest(new Request(path + nextRow, null), timeout, reader));
  }

  @Override
  public String explainJob(JobRequest request, ExplainFormat format) {
    String path = API + "/explain?format=" + format.name().toLowerCase(Locale.ROOT);
    return sendPlanningRequest(path, request, LinealClient::readText);
  }

  @Override
  public JobRequest updateSession(JobRequest request) {
    return sendPlanningRequest(
        API + "/session", request, body -> HttpTransport.readJson(body, JobRequest.class));
  }

  private <T> T sendPlanningRequest(String path, JobRequest request, BodyReader<T> reader) {
    Request post = new Request(path, HttpTransport.encodeBody(request));
    // A resend plans from the start, so the first request gets all the time. A store error
    // concerns the inputs, and is not retried.
    return new RetryPolicy(
            retryTimeout,
            Collections.max(List.of(retryTimeout, RetryPolicy.MIN_RESPONSE_TIMEOUT)),
            Set.of(ErrorCode.NOT_LEADER))
        .runAttempts(() -> 0, timeout -> sendRequest(post, timeout, reader));
  }

  @Override
  public String getAnalyzedPlan(String jobId) {
    return sendWithRetries(
        new Request(getJobPath(jobId) + "/plan", null), 0, LinealClient::readText);
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return sendWithRetries(
        new Request(API + "/cluster", null),
        0,
        body -> HttpTransport.readJson(body, ClusterStatus.class));
  }

  @Override
  public List<Mismatch> listMismatches() {
    return fetchMismatches(new Request(API + "/mismatches", null));
  }

  @Override
  public List<Mismatch> acceptMismatches() {
    return fetchMismatches(
        new Request(API + "/mismatches/accept", HttpTransport.encodeBody(Map.of())));
  }

  private List<Mismatch> fetchMismatches(Request request) {
    return List.of(
        sendWithRetries(request, 0, body -> HttpTransport.readJson(body, Mismatch[].class)));
  }

  private JobStatus fetchStatus(String jobId, Request request, long waitMillis) {
    try {
      return sendWithRetries(
          request, waitMillis, body -> HttpTransport.readJson(body, JobStatus.class));
    } catch (LinealException e) {
      // Any other code would read as the job's own failure.
      throw e.getCode().getCategory() == ErrorCode.Category.USAGE
          ? e
          : JobService.createUnknownOutcomeError(jobId, e);
    }
  }

  /** {@code waitMillis} is the time for which the request asks the leader to delay its response. */
  private <T> T sendWithRetries(Request request, long waitMillis, BodyReader<T> reader) {
    return new RetryPolicy(retryTimeout, RetryPolicy.MIN_RESPONSE_TIMEOUT, RETRYABLE_CODES)
        .runAttempts(
            () -> 0, timeout -> sendRequest(request, timeout.plusMillis(waitMillis), reader));
  }

  private <T> T sendRequest(Request request, Duration timeout, BodyReader<T> reader)
      throws IOException, InterruptedException {
    // Since the last probe, another process can have taken the port, and must not get a script.
    Endpoint leader =
        request.body() == null ? locator.findLeader() : locator.probeLeader(_ -> true);
    try {
      return transport.sendRequest(leader, request, timeout, () -> {}, reader);
    } catch (IOException | LinealException e) {
      locator.invalidateLeader();
      throw e;
    }
  }

  private static String readText(InputStream body) throws IOException {
    return new String(body.readAllBytes(), StandardCharsets.UTF_8);
  }

  private static String getJobPath(String jobId) {
    return API + "/jobs/" + encodeComponent(jobId);
  }

  private static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
