package io.lineal.format.csv;

import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The lines of a CSV file that are not parsed: those of skip_rows, and Excel's {@code sep=;}. */
final class FilePrefix {
  private FilePrefix() {}

  /** ASCII text in UTF-16 without a byte order mark is also valid UTF-8. */
  private static void checkFirstCharacter(TextInput input) {
    int start = input.getPosition();
    for (int i = start; i < Math.min(start + 2, input.getLimit()); i++) {
      if (input.getBytes()[i] == 0) {
        throw input.createError(
            i,
            "the text starts with a zero byte. Name its character set with the option encoding, such as UTF-16LE or UTF-16BE");
      }
    }
  }

  /** Returns the delimiter that the option or the prefix states; {@code input} is at its start. */
  static @Nullable Byte skipPrefix(TextInput input, ReadOptions options) {
    checkFirstCharacter(input);
    int skippedRowCount = Objects.requireNonNullElse(options.findSkippedRowCount(), 0);
    for (int i = 0; i < skippedRowCount && input.getPosition() < input.getLimit(); i++) {
      input.skipLine(TextInput.LINE_ENDS);
    }
    Byte declared = options.findCharacter("delimiter");
    int length = Math.min("sep=;\n".length(), input.getLimit() - input.getPosition());
    String start =
        new String(input.getBytes(), input.getPosition(), length, StandardCharsets.ISO_8859_1);
    if (!start.matches("sep=[\\p{ASCII}&&[^\r\n]][\r\n]")) {
      return declared;
    }
    input.skipLine(TextInput.LINE_ENDS);
    return Objects.requireNonNullElse(declared, (byte) start.charAt(4));
  }
}
