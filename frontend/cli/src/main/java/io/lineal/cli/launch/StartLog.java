package io.lineal.cli.launch;

import io.lineal.coordinator.election.ElectedLeadership;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;

/** What a starting process has appended to its log after the first {@code offset} bytes. */
record StartLog(Path file, long offset) {
  static StartLog skipExistingText(Path file) throws IOException {
    return new StartLog(file, Files.exists(file) ? Files.size(file) : 0);
  }

  /** Returns the error of a process that has exited, with the code that it has printed. */
  LinealException createExitError(String processName) {
    String text = readText();
    ErrorCode code =
        Arrays.stream(ErrorCode.values())
            .filter(candidate -> ("\n" + text).contains("\n" + candidate + ": "))
            .findFirst()
            .orElse(ErrorCode.INTERNAL);
    return new LinealException(code, "The %s cannot start:\n%s".formatted(processName, text));
  }

  /** Fails if a coordinator runs but can never lead, as on the state of a later release. */
  void checkStateSupported() {
    String text = readText();
    int start = text.indexOf(ElectedLeadership.UNSUPPORTED_STATE_PREFIX);
    int end = text.indexOf('\n', start);
    if (start >= 0 && end >= 0) {
      throw new LinealException(ErrorCode.STORE_UNSUPPORTED, text.substring(start, end));
    }
  }

  private String readText() {
    try (InputStream input = Files.newInputStream(file)) {
      var _ = input.skip(offset);
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
