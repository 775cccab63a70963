package io.lineal.format.csv;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.ValueFormats;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds whether the numbers of a CSV table have a decimal point or a decimal comma. */
final class NumberFormatDetector {
  private static final List<@Nullable String> POINT_FORMATS =
      Arrays.asList(null, ValueFormats.GROUPED_DECIMAL_POINT);
  private static final List<@Nullable String> COMMA_FORMATS =
      Arrays.asList(ValueFormats.DECIMAL_COMMA, null);
  private static final List<@Nullable String> ALL_FORMATS =
      Arrays.asList(null, ValueFormats.DECIMAL_COMMA, ValueFormats.GROUPED_DECIMAL_POINT);

  /** Unlike 1,2, the values 1,05 and 1.234,5 are not lists of integers. */
  private static final Pattern EVIDENT_DECIMAL_COMMA = Pattern.compile(",0\\d|\\d\\D\\d{3},");

  private final boolean hasSemicolons;
  private final boolean hasOnlyCommas;
  private final boolean hasDeclaredSchema;
  private boolean hasPointEvidence;
  private boolean hasCommaEvidence;

  /** Whether a column holds either numbers with decimal commas or lists. */
  private boolean hasPossibleComma;

  /**
   * Collects the evidence of all columns, unless the option decimal_separator is set.
   *
   * @param delimiters those of the sampled files
   * @param columns the columns whose type may be numeric
   */
  NumberFormatDetector(Set<Byte> delimiters, List<TypeDetector> columns, ReadOptions options) {
    hasSemicolons = delimiters.contains((byte) ';');
    hasOnlyCommas = delimiters.equals(Set.of((byte) ','));
    hasDeclaredSchema = options.hasDeclaredSchema();
    String separator = options.values().get("decimal_separator");
    switch (separator) {
      case null -> columns.stream().filter(TypeDetector::hasSeparator).forEach(this::addEvidence);
      case "." -> hasPointEvidence = true;
      case "," -> hasCommaEvidence = true;
      default ->
          throw new LinealException(
              ErrorCode.INVALID_ARGUMENT,
              "Invalid value '%s' for option decimal_separator; expected '.' or ','"
                  .formatted(separator));
    }
  }

  /**
   * Returns the formats to try for {@code column}, in order; null stands for the default one.
   * {@link TypeDetector} fails if two of them fit and read different values.
   */
  List<@Nullable String> listFormats(TypeDetector column) {
    if (hasPointEvidence != hasCommaEvidence) {
      return hasPointEvidence ? POINT_FORMATS : COMMA_FORMATS;
    }
    if (hasSemicolons) {
      return ALL_FORMATS;
    }
    if (!column.hasSeparator()) {
      return POINT_FORMATS;
    }
    if (!column.hasNumberFormat(POINT_FORMATS)) {
      return mayHoldLists(column) ? POINT_FORMATS : ALL_FORMATS;
    }
    // A point in every value is the output of %.3f, whereas grouping leaves 980 without one.
    boolean isConventional = hasOnlyCommas || !column.hasValue(text -> !text.contains("."));
    return isConventional && !hasPossibleComma ? POINT_FORMATS : ALL_FORMATS;
  }

  /** Returns whether 1.234 would be ambiguous in the rows of {@code column} outside the sample. */
  boolean hasUnknownSeparator(TypeDetector column) {
    return hasPointEvidence == hasCommaEvidence && hasSemicolons && !column.hasSeparator();
  }

  private void addEvidence(TypeDetector column) {
    boolean fitsPoint = column.hasNumberFormat(POINT_FORMATS);
    boolean fitsComma = column.hasNumberFormat(Arrays.asList(ValueFormats.DECIMAL_COMMA));
    hasPointEvidence |= fitsPoint && !fitsComma;
    if (fitsComma && !fitsPoint) {
      hasPossibleComma = true;
      hasCommaEvidence |= !mayHoldLists(column);
    }
  }

  /** Elsewhere than in files with semicolons, 1,2 is as likely a list as a number. */
  private boolean mayHoldLists(TypeDetector column) {
    return !hasSemicolons
        && !hasDeclaredSchema
        && !column.hasValue(EVIDENT_DECIMAL_COMMA.asPredicate());
  }
}
