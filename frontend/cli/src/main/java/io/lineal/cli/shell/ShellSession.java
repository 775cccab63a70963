package io.lineal.cli.shell;

import io.lineal.cli.output.ResultFormat;
import io.lineal.cli.output.ResultPrinter;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.parser.ScriptNotices;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.session.ClientSession;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shell's statements, each as one job. Every request has the settings and the resolved
 * temporary views that the earlier statements have left.
 */
public final class ShellSession {
  /** Prints a job's rows or analyzed plan. */
  public interface Printer {
    void printOutput() throws IOException;
  }

  public record EndedJob(JobStatus status, Printer printer) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Pattern EXPLAIN =
      Pattern.compile("(?i)EXPLAIN\\b(?<analyze>\\s+ANALYZE\\b)?");

  private final JobService service;

  private final ResultFormat format;
  private JobRequest template;
  private volatile boolean isInterrupted;

  public ShellSession(JobService service, JobRequest template, ResultFormat format) {
    this.service = service;
    this.template = template;
    this.format = format;
  }

  /** Cancels the current statement. Any thread may call it. */
  public void interruptStatement() {
    isInterrupted = true;
  }

  /** Returns null for a statement that needs no job. */
  public @Nullable EndedJob runStatement(String text, Consumer<JobStatus> listener) {
    isInterrupted = false;
    Matcher explain = EXPLAIN.matcher(text);
    if (!explain.lookingAt()) {
      return runUnprefixed(text, listener);
    }
    String sql = explain.group().replaceAll("\\S", " ") + text.substring(explain.end());
    if (explain.group("analyze") == null) {
      String plan = sendRequest(sql, request -> service.explainJob(request, ExplainFormat.TEXT));
      System.out.println(plan);
      return null;
    }
    JobStatus status = runJob(sql, listener);
    return new EndedJob(status, () -> System.out.println(service.getAnalyzedPlan(status.jobId())));
  }

  /** Returns one column of a query's result, or nothing if the query fails. */
  List<String> readNames(String sql, int columnIndex) {
    isInterrupted = false;
    try {
      JobStatus status = runJob(sql, _ -> {});
      return status.state() == JobState.SUCCEEDED ? readColumn(status, columnIndex) : List.of();
    } catch (LinealException _) {
      return List.of();
    }
  }

  private List<String> readColumn(JobStatus status, int columnIndex) {
    List<String> values = new ArrayList<>();
    service.readResult(status.jobId(), 0, row -> values.add(String.valueOf(row.get(columnIndex))));
    return values;
  }

  List<String> listLocalNames() {
    List<String> names = new ArrayList<>(listViewNames());
    names.addAll(template.tables().keySet());
    return names;
  }

  private @Nullable EndedJob runUnprefixed(String sql, Consumer<JobStatus> listener) {
    List<Statement> statements = ScriptParser.parseScript(sql, template.parameters());
    if (statements.stream().anyMatch(ShellSession::needsScript)) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Variables, CACHE and COMMIT last for one job, and the shell runs each statement as a job; use lineal run");
    }
    ScriptNotices.findNotices(sql, template.parameters())
        .forEach(notice -> System.err.println("Notice: " + notice));
    if (statements.isEmpty()) {
      return null;
    }
    if (statements.size() == 1
        && ClientSession.isSessionStatement(statements.getFirst(), listViewNames())) {
      template = sendRequest(sql, service::updateSession);
      return null;
    }
    JobStatus status = runJob(sql, listener);
    JobRequest request = template.withSql(sql);
    return new EndedJob(
        status,
        () ->
            Cancellation.runWithCheck(
                this::checkNotInterrupted,
                () -> {
                  ResultPrinter.printResult(service, request, status, format);
                  return status;
                }));
  }

  private Set<String> listViewNames() {
    return ClientSession.listViewNames(template.session());
  }

  private static boolean needsScript(Statement statement) {
    return statement instanceof Statement.DeclareVariable
        || statement instanceof Statement.SetVariable
        || statement instanceof Statement.Cache
        || statement instanceof Statement.Commit;
  }

  private JobStatus runJob(String sql, Consumer<JobStatus> listener) {
    return service.followJob(
        sendRequest(sql, service::submitJob),
        POLL_INTERVAL,
        status -> {
          listener.accept(status);
          if (isInterrupted && !status.state().isTerminal()) {
            service.cancelJob(status.jobId());
          }
        });
  }

  private <T> T sendRequest(String sql, Function<JobRequest, T> call) {
    return Cancellation.runWithCheck(
        this::checkNotInterrupted, () -> call.apply(template.withSql(sql)));
  }

  private void checkNotInterrupted() {
    if (isInterrupted) {
      throw new LinealException(ErrorCode.CANCELLED, "The statement was interrupted");
    }
  }
}
