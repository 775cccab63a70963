package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;

import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** FORMAT_NUMBER and FORMAT_STRING, on Java's formatters. */
final class Formatting {
  /** The groups are the argument index, the flags with the width and precision, and the letter. */
  private static final Pattern CONVERSION =
      Pattern.compile("%(?:(\\d{1,9})\\$)?([^a-zA-Z%]*)([a-zA-Z%])");

  private static final Pattern NUMBER = Pattern.compile("\\d{1,10}");
  private static final Set<TypeKind> OTHER_FORMATTED_KINDS =
      Set.of(TypeKind.NULL, TypeKind.BOOLEAN, TypeKind.STRING);

  /** The length that is charged for a number, or for the object of its conversion. */
  private static final int CONVERSION_LENGTH = 32;

  /**
   * @param fixedLength includes the widths and precisions
   * @param useCounts the number of conversions of each argument, by its index in the call
   */
  private record Format(String text, long fixedLength, int[] useCounts) {
    long estimateResultBytes(Arguments row) {
      long byteCount = fixedLength;
      for (int i = 1; i < useCounts.length; i++) {
        if (row.getSite().getType(i).kind() == TypeKind.STRING && !row.isNull(i)) {
          byteCount += (long) useCounts[i] * row.getSlice(i).getLength();
        }
      }
      return byteCount;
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
    CompiledArgument<Format> formats =
        new CompiledArgument<>(site, 0, text -> parseFormat(text, site.getArgumentCount()));
    return Kernels.computeObject(
        row -> row.isNull(0) ? null : formatArguments(formats.getValue(row), row));
  }

  private static String formatArguments(Format format, Arguments row) {
    return Heap.convertValue(
        format.estimateResultBytes(row),
        () ->
            String.format(
                Locale.US,
                format.text(),
                IntStream.range(1, row.getArgumentCount())
                    .mapToObj(i -> boxArgument(row, i))
                    .toArray()));
  }

  /** %h shows a Java hash code, and %t depends on the time zone of the worker's JVM. */
  private static Format parseFormat(String text, int argumentCount) {
    long fixedLength = text.length();
    int[] useCounts = new int[argumentCount];
    int argument = 0;
    int ordinaryCount = 0;
    for (Matcher conversion = CONVERSION.matcher(text); conversion.find(); ) {
      String flags = conversion.group(2);
      String letter = conversion.group(3);
      if ("hHtT".contains(letter)) {
        throw RowErrors.createInvalidArgument(
            "the conversions %h and %t are not supported. Use hash or date_format");
      }
      fixedLength += CONVERSION_LENGTH;
      for (Matcher number = NUMBER.matcher(flags); number.find(); ) {
        fixedLength += Long.parseLong(number.group());
      }
      if (!"%n".contains(letter)) {
        if (!flags.contains("<")) {
          String index = conversion.group(1);
          argument = index == null ? ++ordinaryCount : Integer.parseInt(index);
        }
        if (argument < argumentCount) {
          useCounts[argument]++;
        }
      }
    }
    return new Format(text, fixedLength, useCounts);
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
