package io.lineal.coordinator.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobFilter;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.Readiness;
import io.lineal.client.ResultJson;
import io.lineal.client.TokenProof;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The routes of the API, the probes and the UI. */
final class ApiRoutes {
  private static final String API = "/api/v1";
  private static final String JOB = API + "/jobs/{job_id}";
  static final long MAX_WAIT_MILLIS = 60_000;
  private static final int MAX_LIST_LIMIT = 1000;
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  private final CoordinatorClock clock;
  private final ApiBackend backend;
  private final BodyBudget bodyBudget = new BodyBudget(Runtime.getRuntime().maxMemory());
  private final RequestGuard guard;

  ApiRoutes(ApiBackend backend, RequestGuard guard, CoordinatorClock clock) {
    this.clock = clock;
    this.guard = guard;
    this.backend = backend;
  }

  List<Route> createRoutes() {
    return List.of(
        new Route("POST", API + "/jobs", Access.TOKEN, new SubmitRoute(backend, bodyBudget, clock)),
        new Route("GET", API + "/jobs", Access.TOKEN, this::listJobs),
        new Route("GET", API + "/job-search", Access.TOKEN, this::searchJobs),
        new Route("GET", JOB, Access.TOKEN, this::waitForJob),
        new Route(
            "POST",
            JOB + "/cancel",
            Access.TOKEN,
            (exchange, jobId) -> exchange.sendJson(200, getJobs(exchange).cancelJob(jobId))),
        new Route(
            "POST",
            JOB + "/redact",
            Access.TOKEN,
            (exchange, jobId) -> exchange.sendJson(200, getJobs(exchange).redactJob(jobId))),
        new Route("GET", JOB + "/result", Access.TOKEN, this::streamResult),
        new Route(
            "GET",
            JOB + "/plan",
            Access.TOKEN,
            (exchange, jobId) ->
                exchange.sendText(HttpCall.TEXT_TYPE, getJobs(exchange).getAnalyzedPlan(jobId))),
        new Route("POST", API + "/explain", Access.TOKEN, this::explainJob),
        new Route("POST", API + "/session", Access.TOKEN, this::updateSession),
        new Route(
            "GET",
            API + "/cluster",
            Access.TOKEN,
            (exchange, _) -> exchange.sendJson(200, getJobs(exchange).getClusterStatus())),
        new Route(
            "GET",
            API + "/mismatches",
            Access.TOKEN,
            (exchange, _) -> exchange.sendJson(200, getJobs(exchange).listMismatches())),
        new Route(
            "POST",
            API + "/mismatches/accept",
            Access.TOKEN,
            (exchange, _) -> exchange.sendJson(200, getJobs(exchange).acceptMismatches())),
        new Route(
            "GET",
            "/metrics",
            Access.METRICS,
            (exchange, _) ->
                exchange.sendText("text/plain; version=0.0.4", backend.formatMetrics())),
        new Route(
            "GET",
            "/health",
            Access.PUBLIC,
            (exchange, _) -> exchange.sendText(HttpCall.TEXT_TYPE, "ok\n")),
        new Route("GET", "/ready", Access.PUBLIC, this::sendReadiness),
        new Route(
            "GET",
            API + "/openapi.yaml",
            Access.PUBLIC,
            (exchange, _) -> sendResource(exchange, "openapi.yaml")),
        new Route("GET", "/", Access.PUBLIC, this::sendIndex),
        new Route("GET", "/ui/role", Access.PUBLIC, this::sendRole),
        new Route("GET", "/ui/{file}", Access.PUBLIC, ApiRoutes::sendResource));
  }

  private JobService getJobs(HttpCall exchange) {
    return backend.getJobService(exchange.getCaller());
  }

  private void listJobs(HttpCall exchange, String unused) throws IOException {
    int limit = (int) exchange.getLongParameter("limit", 100, MAX_LIST_LIMIT);
    exchange.sendJson(
        200,
        getJobs(exchange)
            .listJobs(
                JobFilter.parseParameters(exchange::getParameter),
                limit,
                exchange.getParameter("before")));
  }

  private void searchJobs(HttpCall exchange, String unused) throws IOException {
    int limit = (int) exchange.getLongParameter("limit", 100, MAX_LIST_LIMIT);
    exchange.sendJson(
        200,
        getJobs(exchange)
            .searchJobs(
                JobFilter.parseParameters(exchange::getParameter),
                limit,
                exchange.getParameter("before")));
  }

  private void waitForJob(HttpCall exchange, String jobId) throws IOException {
    long waitMillis = exchange.getLongParameter("wait_millis", 0, MAX_WAIT_MILLIS);
    exchange.sendJson(200, getJobs(exchange).waitForJob(jobId, Duration.ofMillis(waitMillis)));
  }

  private void explainJob(HttpCall exchange, String unused) throws IOException {
    String name = Objects.requireNonNullElse(exchange.getParameter("format"), "text");
    ExplainFormat format =
        switch (name) {
          case "text" -> ExplainFormat.TEXT;
          case "json" -> ExplainFormat.JSON;
          default ->
              throw new LinealException(
                  ErrorCode.INVALID_ARGUMENT,
                  "Parameter format is '%s'; expected text or json".formatted(name));
        };
    bodyBudget.runRequest(
        exchange,
        () ->
            exchange.sendText(
                format == ExplainFormat.JSON ? HttpCall.JSON_TYPE : HttpCall.TEXT_TYPE,
                getJobs(exchange).explainJob(exchange.readJsonBody(JobRequest.class), format)));
  }

  private void updateSession(HttpCall exchange, String unused) throws IOException {
    bodyBudget.runRequest(
        exchange,
        () ->
            exchange.sendJson(
                200, getJobs(exchange).updateSession(exchange.readJsonBody(JobRequest.class))));
  }

  /** The generator is closed only on success, because closing would complete a partial array. */
  private void streamResult(HttpCall exchange, String jobId) throws IOException {
    long offset = exchange.getLongParameter("offset", 0, Long.MAX_VALUE);
    JsonGenerator generator =
        Serialization.JSON.createGenerator(exchange.openStream(HttpCall.JSON_TYPE));
    generator.writeStartArray();
    try {
      getJobs(exchange)
          .readResult(
              jobId,
              offset,
              row -> {
                try {
                  ResultJson.writeValue(generator, row);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    } catch (LinealException e) {
      // With all rows so far, a client resumes at the failing one, and then gets this error's
      // status.
      if (exchange.isResponseStarted()) {
        generator.flush();
      }
      throw e;
    }
    generator.writeEndArray();
    generator.close();
  }

  private void sendReadiness(HttpCall exchange, String unused) throws IOException {
    Readiness readiness =
        guard.addProof(
            exchange, exchange.getHeader(TokenProof.CHALLENGE_HEADER), backend.getReadiness());
    exchange.sendJson(readiness.leader() ? 200 : 503, readiness);
  }

  /**
   * Lets the page of another coordinator find the leader. Any origin may read it, so it names no
   * URL.
   */
  private void sendRole(HttpCall exchange, String unused) throws IOException {
    Readiness role =
        guard.addProof(exchange, exchange.getParameter("challenge"), backend.getReadiness());
    exchange.setHeader("Access-Control-Allow-Origin", "*");
    exchange.sendJson(
        200,
        new Readiness(
            role.leader(),
            List.of(),
            role.clusterId(),
            role.coordinatorId(),
            role.timeMillis(),
            role.proof()));
  }

  private void sendIndex(HttpCall exchange, String unused) throws IOException {
    if (backend.findLeaderUrl() != null) {
      throw new LinealException(ErrorCode.NOT_LEADER, "The UI is served by the leader");
    }
    exchange.allowConnections(
        backend.getReadiness().coordinatorUrls().stream().map(url -> url + "/ui/role").toList());
    sendResource(exchange, "index.html");
  }

  private static void sendResource(HttpCall exchange, String name) throws IOException {
    String contentType = CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    try (InputStream resource = ApiRoutes.class.getResourceAsStream("static/" + name)) {
      if (contentType == null || resource == null) {
        throw new HttpError(404, ErrorCode.INVALID_ARGUMENT, "The UI has no file " + name);
      }
      exchange.sendBytes(200, contentType, resource.readAllBytes());
    }
  }
}
