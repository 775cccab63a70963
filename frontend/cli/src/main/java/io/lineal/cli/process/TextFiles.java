package io.lineal.cli.process;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/** Reads the text that commands take from files and from the archive. */
public final class TextFiles {
  private TextFiles() {}

  /** Reads UTF-8 without a byte order mark; the name {@code -} is standard input. */
  public static String readText(Path file) {
    try {
      String text =
          decodeText(
              file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file));
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (NoSuchFileException e) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "File " + file + " does not exist", e);
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read " + file + " as UTF-8 text: " + e, e);
    }
  }

  /** Refuses a command line that is not UTF-8, whose bytes the JVM has replaced with U+FFFD. */
  public static void checkArguments(String[] arguments) {
    for (String argument : arguments) {
      if (argument.contains("\uFFFD")) {
        try {
          decodeText(Files.readAllBytes(Path.of("/proc/self/cmdline")));
        } catch (IOException e) {
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT, "The argument '" + argument + "' is not UTF-8 text", e);
        }
      }
    }
  }

  private static String decodeText(byte[] bytes) throws CharacterCodingException {
    return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
  }

  public static String readResource(String name) {
    try (InputStream input =
        Objects.requireNonNull(
            TextFiles.class.getResourceAsStream("/io/lineal/cli/" + name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
