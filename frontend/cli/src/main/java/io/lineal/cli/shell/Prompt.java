package io.lineal.cli.shell;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** Reads statements from the terminal, with history and completion. */
public final class Prompt {
  private Prompt() {}

  /** Passes the statements of each input to {@code runner}, until the user exits. */
  public static void readStatements(
      ShellSession session, @Nullable Path historyFile, Consumer<List<String>> runner)
      throws IOException {
    try (Terminal terminal =
        TerminalBuilder.builder().system(true).graphemeCluster(false).build()) {
      SqlCompleter completer = new SqlCompleter(session);
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(new SqlLineParser())
              .completer(completer)
              .variable(LineReader.HISTORY_FILE, createHistoryFile(historyFile))
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "     -> ")
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .option(LineReader.Option.CASE_INSENSITIVE, true)
              .build();
      terminal.handle(Terminal.Signal.INT, _ -> session.interruptStatement());
      System.err.println(
          "End each statement with ';'. Tab completes, Ctrl-C cancels, and Ctrl-D exits.");
      for (String text = readText(reader);
          !StatementSplitter.EXIT.matcher(text).matches();
          text = readText(reader)) {
        runner.accept(StatementSplitter.listStatements(text));
        System.out.flush();
        completer.clearNames();
      }
    }
  }

  private static String readText(LineReader reader) {
    try {
      return reader.readLine("lineal> ");
    } catch (UserInterruptException _) {
      return "";
    } catch (EndOfFileException _) {
      return "exit";
    }
  }

  /** Statements can hold private values, so only the owner may enter a new directory. */
  private static Path createHistoryFile(@Nullable Path historyFile) throws IOException {
    String stateHome =
        Objects.requireNonNullElse(
            System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
    Path file =
        Objects.requireNonNullElse(historyFile, Path.of(stateHome, "lineal", "shell-history"))
            .toAbsolutePath();
    Files.createDirectories(
        Objects.requireNonNull(file.getParent()),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    return file;
  }
}
