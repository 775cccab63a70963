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
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.task.Cancellation;
import io.lineal.planner.parser.ScriptNotices;
import io.lineal.planner.parser.ScriptParser;
import io.lineal.planner.parser.Statement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs a shell's statements, each as one job after the {@link Preamble}. */
public final class ShellSession {
  /** Prints a job's rows or analyzed plan. */
  public interface Printer {
    void printOutput() throws IOException;
  }

  public record EndedJob(JobStatus status, Printer printer) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Pattern EXPLAIN =
      Pattern.compile("(?i)EXPLAIN\\b(?<analyze>\\s+ANALYZE\\b)?");
  private static final Pattern LINE_NUMBER = Pattern.compile("^line (\\d+)(?=, column )");

  private final JobService service;
  private final JobRequest template;
  private final ResultFormat format;
  private final ViewDefinitions viewDefinitions = new ViewDefinitions();
  private Preamble preamble = Preamble.EMPTY;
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
      System.out.println(explainStatement(preamble, sql));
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
    List<String> names = new ArrayList<>(preamble.listViews());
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
    Preamble extended =
        statements.size() == 1
            ? preamble.tryAppend(
                sql,
                statements.getFirst(),
                Settings.parse(template.settings()).getValue(SqlSettings.TIME_ZONE))
            : null;
    if (extended != null) {
      // The parser has checked a SET, and dropping a view that is broken must succeed.
      if (statements.getFirst() instanceof Statement.CreateView
          || statements.getFirst() instanceof Statement.Use) {
        var _ =
            explainStatement(extended.removeLast(), Preamble.terminateStatement(sql) + "SELECT 1");
      }
      if (statements.getFirst() instanceof Statement.CreateView view
          && ViewDefinitions.mayChangeColumns(view)
          && isReadableWithoutNames(view)) {
        JobStatus description =
            runJob("DESCRIBE QUERY SELECT * FROM (%s)".formatted(view.text()), listener);
        if (description.state() != JobState.SUCCEEDED) {
          return new EndedJob(description, () -> {});
        }
        List<String> names = readColumn(description, 0);
        if (ViewDefinitions.areSelectable(names)) {
          extended = extended.rewriteLast(viewDefinitions.formatDefinition(view, names));
        }
      }
      preamble = extended;
      return null;
    }
    JobStatus status = runJob(sql, listener);
    JobRequest request = createRequest(preamble.formatFor(sql) + sql);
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

  /**
   * Returns false if the view reads a CSV file whose header is only a guess. A column's name in a
   * script confirms that guess, so the shell must not add one.
   */
  private boolean isReadableWithoutNames(Statement.CreateView view) {
    try {
      var _ = explainStatement(preamble, "SELECT 1 FROM (%s) LIMIT 0".formatted(view.text()));
      return true;
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.CORRUPT_INPUT || e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        return false;
      }
      throw e;
    }
  }

  private static boolean needsScript(Statement statement) {
    return statement instanceof Statement.DeclareVariable
        || statement instanceof Statement.SetVariable
        || statement instanceof Statement.Cache
        || statement instanceof Statement.Commit;
  }

  private String explainStatement(Preamble earlier, String sql) {
    return sendRequest(earlier, sql, request -> service.explainJob(request, ExplainFormat.TEXT));
  }

  private JobStatus runJob(String sql, Consumer<JobStatus> listener) {
    return service.followJob(
        sendRequest(preamble, sql, service::submitJob),
        POLL_INTERVAL,
        status -> {
          listener.accept(status);
          if (isInterrupted && !status.state().isTerminal()) {
            service.cancelJob(status.jobId());
          }
        });
  }

  /** Makes the line of an error refer to {@code sql}. */
  private <T> T sendRequest(Preamble earlier, String sql, Function<JobRequest, T> call) {
    String prefix = earlier.formatFor(sql);
    try {
      return Cancellation.runWithCheck(
          this::checkNotInterrupted, () -> call.apply(createRequest(prefix + sql)));
    } catch (LinealException e) {
      Matcher position = LINE_NUMBER.matcher(String.valueOf(e.getMessage()));
      if (!position.find()) {
        throw e;
      }
      long line = Long.parseLong(position.group(1)) - prefix.lines().count();
      throw new LinealException(
          e.getCode(),
          position.replaceFirst(line > 0 ? "line " + line : "In an earlier USE or temporary view"),
          e);
    }
  }

  private JobRequest createRequest(String sql) {
    return new JobRequest(
        sql,
        template.tables(),
        template.warehouse(),
        template.settings(),
        viewDefinitions.addParameters(template.parameters(), sql),
        template.jars(),
        null);
  }

  private void checkNotInterrupted() {
    if (isInterrupted) {
      throw new LinealException(ErrorCode.CANCELLED, "The statement was interrupted");
    }
  }
}
