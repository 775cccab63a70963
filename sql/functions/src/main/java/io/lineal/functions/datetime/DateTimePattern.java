package io.lineal.functions.datetime;

import io.lineal.core.text.SparkDateTimeFormat;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.time.Dates;
import io.lineal.core.time.ZoneConverter;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import org.jspecify.annotations.Nullable;

/** A Spark datetime pattern. java.time defines its results, and fixed-width text bypasses it. */
final class DateTimePattern {
  private final SparkDateTimeFormat format;
  private final @Nullable FixedWidthPattern fixedWidth;

  DateTimePattern(String pattern, boolean isForParsing) {
    CompiledArgument.checkPatternMemory(pattern);
    try {
      format = new SparkDateTimeFormat(pattern, isForParsing);
    } catch (IllegalArgumentException e) {
      throw RowErrors.createInvalidArgument(String.valueOf(e.getMessage()));
    }
    fixedWidth = FixedWidthPattern.compileTokens(format.getTokens());
    if (fixedWidth == null) {
      // Building the printer validates any other pattern.
      var _ = format.getPrinter();
    }
  }

  void writeInstant(long micros, ZoneConverter zone, TextBuffer output) {
    if (fixedWidth == null || !fixedWidth.writeTime(zone.toLocal(micros), output)) {
      output.appendString(
          format.getPrinter().format(Dates.toInstant(micros).atZone(zone.getZone())));
    }
  }

  /** Missing fields default to 1970-01-01 00:00:00 in {@code zone}. */
  long parseInstant(Slice text, ZoneConverter zone, boolean ignoresOffset) {
    if (fixedWidth != null && fixedWidth.scanText(text)) {
      return fixedWidth.getScannedInstant(zone, ignoresOffset);
    }
    return Dates.toMicros(
        format.parseText(text.toString(), zone.getZone(), ignoresOffset).toInstant());
  }
}
