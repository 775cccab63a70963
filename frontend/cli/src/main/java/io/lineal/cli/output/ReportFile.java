package io.lineal.cli.output;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The file of {@code run --report}. It gets the first outcome, from any thread. */
public final class ReportFile {
  private static final String UNKNOWN_STATE = "UNKNOWN";

  /** Also matches a report that a full disk has truncated, but no row of JSON Lines. */
  private static final Pattern REPORT_START =
      Pattern.compile("(?s)\\{.*\n  \"state\" : \"(SUCCEEDED|FAILED|CANCELLED|UNKNOWN)\"");

  private static final int MAX_START_BYTES = 1 << 20;

  private final @Nullable Path file;
  private @Nullable OutputStream output;

  /** Truncates {@code file}: an unwritable one is refused before the job, and no old one stays. */
  public ReportFile(@Nullable Path file) {
    this.file = file;
    try {
      output = file == null ? null : Files.newOutputStream(file);
    } catch (IOException e) {
      throw createWriteError(ErrorCode.INVALID_ARGUMENT, e);
    }
  }

  /** Returns whether {@code file} is an earlier report, and not a script named by mistake. */
  public static boolean isReport(Path file) {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return REPORT_START
          .matcher(new String(input.readNBytes(MAX_START_BYTES), StandardCharsets.UTF_8))
          .lookingAt();
    } catch (IOException _) {
      return false;
    }
  }

  public void writeStatus(JobStatus status) {
    writeContent(status);
  }

  /** Reports a run without a final status. A failed write must not replace {@code failure}. */
  public void writeFailure(LinealException failure) {
    String state =
        switch (failure.getCode()) {
          case OUTCOME_UNKNOWN -> UNKNOWN_STATE;
          case CANCELLED -> JobState.CANCELLED.name();
          default -> JobState.FAILED.name();
        };
    try {
      writeContent(
          Map.of(
              "state",
              state,
              "error_code",
              failure.getCode(),
              "error_message",
              String.valueOf(failure.getMessage())));
    } catch (LinealException e) {
      System.err.println(e.getMessage());
    }
  }

  private synchronized void writeContent(Object content) {
    try (OutputStream stream = output) {
      output = null;
      if (stream != null) {
        stream.write(
            Serialization.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(content));
      }
    } catch (IOException e) {
      throw createWriteError(ErrorCode.DISK_FULL, e);
    }
  }

  private LinealException createWriteError(ErrorCode code, IOException cause) {
    return new LinealException(code, "Cannot write --report " + file + ": " + cause, cause);
  }
}
