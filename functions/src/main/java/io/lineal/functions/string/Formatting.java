package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.CallSite;
import io.lineal.functions.kernel.CompiledArgument;
import io.lineal.functions.kernel.Kernel;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** FORMAT_NUMBER and FORMAT_STRING, on Java's formatters. */
final class Formatting {
  private static final Pattern CONVERSION = Pattern.compile("%[^a-zA-Z%]*([a-zA-Z%])");
  private static final Pattern NUMBER = Pattern.compile("\\d{1,10}");
  private static final Set<TypeKind> OTHER_FORMATTED_KINDS =
      Set.of(TypeKind.NULL, TypeKind.BOOLEAN, TypeKind.STRING);

  /** Only a conversion such as {@code %1$s} or {@code %<s} can repeat an argument. */
  private static final Pattern INDEXED_CONVERSION = Pattern.compile("%[^a-zA-Z%$<]*[$<]");

  /** The length that is charged for a number, or for the object of its conversion. */
  private static final int CONVERSION_LENGTH = 32;

  /** {@code fixedLength} includes the widths and precisions. */
  private record FormatSize(long fixedLength, long repetitionCount) {
    long estimateResultBytes(Arguments row) {
      long totalBytes = 0;
      long maxBytes = 0;
      for (int i = 1; i < row.getArgumentCount(); i++) {
        if (row.getSite().getType(i).kind() == TypeKind.STRING && !row.isNull(i)) {
          totalBytes += row.getSlice(i).getLength();
          maxBytes = Math.max(maxBytes, row.getSlice(i).getLength());
        }
      }
      return fixedLength + totalBytes + repetitionCount * maxBytes;
    }
  }

  private Formatting() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("format_number(NUMERIC, INT) -> STRING", FALLIBLE)
        .requireLosslessCasts(0, 1)
        .implementKernel(Kernels.computeObject(Formatting::formatWithScale));
    family
        .define("format_number(NUMERIC, STRING) -> STRING", FALLIBLE)
        .requireLosslessCasts(0, 1)
        .implementPerCall(
            site -> {
              CompiledArgument<DecimalFormat> format =
                  new CompiledArgument<>(site, 1, Formatting::createDecimalFormat);
              return Kernels.computeObject(row -> format.getValue(row).format(row.getValue(0)));
            });
    family
        .define("format_string(STRING, ANY...) -> STRING", FALLIBLE)
        .addAliases("printf")
        .deriveResult(Formatting::checkFormattedTypes)
        .acceptNulls()
        .implementPerCall(Formatting::createFormatter);
  }

  private static @Nullable String formatWithScale(Arguments row) {
    if (row.getInt(1) < 0) {
      return null;
    }
    NumberFormat format = NumberFormat.getNumberInstance(Locale.US);
    format.setMaximumFractionDigits(row.getInt(1));
    format.setMinimumFractionDigits(row.getInt(1));
    return Heap.convertValue(row.getInt(1), () -> format.format(row.getValue(0)));
  }

  private static DecimalFormat createDecimalFormat(String pattern) {
    CompiledArgument.checkPatternMemory(pattern);
    return new DecimalFormat(
        pattern.isEmpty() ? "#,##0" : pattern, DecimalFormatSymbols.getInstance(Locale.US));
  }

  /** Spark formats the other types as their internal form, such as a date as a day count. */
  private static DataType checkFormattedTypes(List<Expression> arguments) {
    for (Expression argument : arguments.subList(1, arguments.size())) {
      if (!argument.type().isNumeric() && !OTHER_FORMATTED_KINDS.contains(argument.type().kind())) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "format_string cannot format " + argument.type() + ". Cast the argument to STRING");
      }
    }
    return DataType.STRING;
  }

  private static Kernel createFormatter(CallSite site) {
    CompiledArgument<String> format = new CompiledArgument<>(site, 0, Formatting::checkConversions);
    CompiledArgument<FormatSize> size = new CompiledArgument<>(site, 0, Formatting::measureFormat);
    return Kernels.computeObject(
        row ->
            row.isNull(0)
                ? null
                : Heap.convertValue(
                    size.getValue(row).estimateResultBytes(row),
                    () ->
                        String.format(
                            Locale.US,
                            format.getValue(row),
                            IntStream.range(1, row.getArgumentCount())
                                .mapToObj(i -> boxArgument(row, i))
                                .toArray())));
  }

  private static FormatSize measureFormat(String format) {
    long widthSum =
        CONVERSION
            .matcher(format)
            .results()
            .flatMap(conversion -> NUMBER.matcher(conversion.group()).results())
            .mapToLong(number -> Long.parseLong(number.group()))
            .sum();
    long conversionCount = CONVERSION.matcher(format).results().count();
    long repetitionCount = INDEXED_CONVERSION.matcher(format).results().count();
    return new FormatSize(
        format.length() + widthSum + CONVERSION_LENGTH * conversionCount, repetitionCount);
  }

  /** %h shows a Java hash code, and %t depends on the time zone of the worker's JVM. */
  private static String checkConversions(String format) {
    if (CONVERSION.matcher(format).results().anyMatch(match -> "hHtT".contains(match.group(1)))) {
      throw RowErrors.createInvalidArgument(
          "the conversions %h and %t are not supported. Use hash or date_format");
    }
    return format;
  }

  /** The width of the Java type decides the digits of %x and %s. */
  private static @Nullable Object boxArgument(Arguments row, int argument) {
    Object value = row.getValue(argument);
    if (!(value instanceof Number number)) {
      return value;
    }
    return switch (row.getSite().getType(argument).kind()) {
      case TINYINT -> number.byteValue();
      case SMALLINT -> number.shortValue();
      case INT -> number.intValue();
      case FLOAT -> number.floatValue();
      default -> value;
    };
  }
}
