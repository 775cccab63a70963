package io.lineal.cli.command;

import io.lineal.cli.option.EngineOptions;
import io.lineal.cli.option.JobOptions;
import io.lineal.cli.output.ProgressPrinter;
import io.lineal.cli.output.ResultFormat;
import io.lineal.cli.process.ExitCodes;
import io.lineal.cli.process.Termination;
import io.lineal.cli.process.TextFiles;
import io.lineal.cli.shell.Prompt;
import io.lineal.cli.shell.ShellSession;
import io.lineal.cli.shell.StatementSplitter;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "shell", description = "Runs SQL statements from a prompt, or from standard input.")
@SuppressWarnings("NullAway.Init")
public final class ShellCommand implements Callable<Integer> {
  /** A shorter job prints only its result. */
  private static final double MIN_PROGRESS_SECONDS = 1;

  @Mixin JobOptions job;
  @Mixin EngineOptions engineOptions;

  @Option(names = "--format", defaultValue = "table", description = "table, csv or json.")
  ResultFormat format;

  @Option(
      names = "--history-file",
      paramLabel = "FILE",
      description = "By default ~/.local/state/lineal/shell-history.")
  @Nullable Path historyFile;

  @Override
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  public Integer call() throws IOException {
    JobRequest template = job.createRequest("");
    if (template.submissionKey() != null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "--submission-key identifies one job, but a shell runs many");
    }
    return engineOptions.runWithEngine(
        template.warehouse(),
        engine -> {
          ShellSession session = new ShellSession(engine.getJobService(), template, format);
          try {
            if (System.console() == null) {
              String script = TextFiles.readText(Path.of("-"));
              Termination.addSignalAction(session::interruptStatement);
              return runStatements(session, StatementSplitter.listStatements(script), false);
            }
            Prompt.readStatements(
                session, historyFile, statements -> runStatements(session, statements, true));
            return ExitCodes.SUCCESS;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Stops at the first error, on which later statements may depend. */
  private static int runStatements(
      ShellSession session, List<String> statements, boolean showsProgress) {
    for (String sql : statements) {

      Termination.checkSignal();
      int exitCode = runStatement(session, sql, showsProgress ? createProgressListener() : _ -> {});
      if (exitCode != ExitCodes.SUCCESS) {
        return exitCode;
      }
    }
    return ExitCodes.SUCCESS;
  }

  private static int runStatement(ShellSession session, String sql, Consumer<JobStatus> listener) {
    try {
      ShellSession.EndedJob job = session.runStatement(sql, listener);
      return job == null
          ? ExitCodes.SUCCESS
          : ExitCodes.reportOutcome(job.status(), List.of(job.printer()::printOutput));
    } catch (LinealException e) {
      return ExitCodes.reportFailure(e);
    }
  }

  private static Consumer<JobStatus> createProgressListener() {
    ProgressPrinter printer = new ProgressPrinter();
    return status -> {
      if (status.wallSeconds() >= MIN_PROGRESS_SECONDS) {
        printer.accept(status);
      }
    };
  }
}
