package io.lineal.cli.process;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.temporal.ChronoUnit;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Writes log records to standard error, one line each. */
public final class Logging {
  private Logging() {}

  /** Starts the log manager on another thread, because its service lookup opens every jar. */
  public static void preloadLogging() {
    Thread.ofPlatform().name("warmup").daemon().start(() -> Logger.getLogger("").getHandlers());
  }

  public static void configureLogging(Level level) {
    Logger root = Logger.getLogger("");
    root.setLevel(level);
    for (Handler handler : root.getHandlers()) {
      handler.setLevel(level);
      handler.setFormatter(new LineFormatter());
    }
  }

  private static final class LineFormatter extends Formatter {
    @Override
    public String format(LogRecord record) {
      StringWriter text = new StringWriter();
      PrintWriter writer = new PrintWriter(text);
      writer.println(
          record.getInstant().truncatedTo(ChronoUnit.MILLIS)
              + " "
              + record.getLevel()
              + " "
              + TerminalText.escapeControls(formatMessage(record)));
      if (record.getThrown() != null) {
        record.getThrown().printStackTrace(writer);
      }
      return text.toString();
    }
  }
}
