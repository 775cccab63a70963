package io.lineal.format.csv;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.CsvLayout;
import io.lineal.core.type.Field;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.schema.FieldNames;
import io.lineal.format.text.TextInput;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches the fields of a CSV file to the table's columns: all files by name or all by position.
 */
final class ColumnMatcher {
  /** The name of a field that must be empty. */
  static final String NO_COLUMN = "";

  private static final String REMEDY =
      "Use the header's names in the option schema, or set header=false&skip_rows=1 to match by position";

  private static final Pattern SEPARATORS = Pattern.compile("[\\s_.-]");

  /** Shorter names that differ in one letter, such as lat and vat, are usually unrelated. */
  private static final int MIN_MISSPELLED_LENGTH = 4;

  private ColumnMatcher() {}

  /**
   * Returns {@link CsvLayout#positionalHeader} for files with {@code headers}. Throws CORRUPT_INPUT
   * if a declared name is in none of them, and they match both by name and by position, match in
   * neither way, or have another spelling of that name.
   */
  static @Nullable List<String> detectPositionalHeader(
      String uri, List<List<String>> headers, List<Field> declared) {
    List<String> names = headers.stream().flatMap(List::stream).distinct().toList();
    List<String> missing =
        declared.stream()
            .map(Field::name)
            .filter(name -> names.stream().noneMatch(name::equalsIgnoreCase))
            .toList();
    boolean hasUndeclaredName =
        headers.stream()
            .flatMap(header -> removeTrailingField(header).stream())
            .anyMatch(name -> FieldNames.findField(declared, name) < 0);
    if (missing.isEmpty() || !hasUndeclaredName) {
      return null;
    }
    List<String> first = headers.getFirst();
    if (missing.size() == declared.size()) {
      if (matchesByPosition(first, declared)) {
        return first;
      }
    } else if (headers.stream().noneMatch(header -> matchesByPosition(header, declared))) {
      names.stream()
          .filter(name -> FieldNames.findField(declared, name) < 0)
          .forEach(name -> missing.forEach(column -> refuseMisspelling(uri, column, name)));
      return null;
    }
    throw new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "The header %s of %s matches the option schema neither by name nor by position: the columns %s can be renamed or missing. %s"
            .formatted(first, uri, missing, REMEDY));
  }

  private static void refuseMisspelling(String uri, String column, String headerName) {
    if (areWithinOneEdit(normalizeName(column), normalizeName(headerName))) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "The table of %s has no sampled header with the declared column '%s', but the similar name '%s'. Use that name in the option schema, or declare both to read the missing column as NULL"
              .formatted(uri, column, headerName));
    }
  }

  private static String normalizeName(String name) {
    return SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** An edit adds, removes or replaces a letter, or swaps two adjacent ones. */
  private static boolean areWithinOneEdit(String left, String right) {
    int start = Arrays.mismatch(left.toCharArray(), right.toCharArray());
    if (start < 0) {
      return true;
    }
    int suffixLength = Math.min(left.length(), right.length()) - start;
    while (!left.endsWith(right.substring(right.length() - suffixLength))) {
      suffixLength--;
    }
    String removed = left.substring(start, left.length() - suffixLength);
    String added = right.substring(start, right.length() - suffixLength);
    boolean isSwap =
        removed.length() == 2 && added.equals(removed.substring(1) + removed.charAt(0));
    return Math.max(left.length(), right.length()) >= MIN_MISSPELLED_LENGTH
        && (removed + added).chars().allMatch(Character::isLetter)
        && (isSwap || Math.max(removed.length(), added.length()) == 1);
  }

  /**
   * Returns whether {@code header} has the declared size, and no declared name at another index.
   */
  private static boolean matchesByPosition(List<String> header, List<Field> declared) {
    return (header.size() == declared.size()
            || removeTrailingField(header).size() == declared.size())
        && IntStream.range(0, declared.size())
            .allMatch(
                i -> {
                  int declaredIndex = FieldNames.findField(declared, header.get(i));
                  return declaredIndex < 0 || declaredIndex == i;
                });
  }

  /** Returns the table's name for each column of the file. */
  static List<String> matchNames(
      TextInput input,
      List<String> names,
      CsvLayout layout,
      ReadOptions options,
      List<Field> schema) {
    List<Field> declared = options.findSchema();
    if (names.isEmpty() || options.followsSpark() || (declared == null && !layout.hasHeader())) {
      return names;
    }
    if (declared != null) {
      List<String> positionalHeader = layout.hasHeader() ? layout.positionalHeader() : names;
      if (positionalHeader != null
          && positionalHeader.toString().equalsIgnoreCase(names.toString())) {
        return IntStream.range(0, names.size())
            .mapToObj(i -> i < declared.size() ? declared.get(i).name() : NO_COLUMN)
            .toList();
      } else if (positionalHeader != null) {
        throw input.createError(
            input.getPosition(),
            "the header %s differs from the header %s, which matches the option schema by position. %s"
                .formatted(names, positionalHeader, REMEDY));
      }
    }
    List<Field> columns = declared == null ? schema : declared;
    List<String> matched =
        names.stream().filter(name -> FieldNames.findField(columns, name) >= 0).toList();
    if (matched.isEmpty()) {
      throw input.createError(
          input.getPosition(),
          "the header %s shares no name with the table's other files. Give every file the same header, or set the option header=false"
              .formatted(names));
    }
    String duplicate = FieldNames.findDuplicate(matched);
    if (duplicate != null) {
      throw input.createError(
          input.getPosition(),
          "the header has the name '%s' twice. %s".formatted(duplicate, REMEDY));
    }
    return declared == null ? names : matchUnnamedLastField(names, declared);
  }

  /**
   * An unnamed last field may hold a declared column that the header lacks. It is that column if
   * the header is otherwise the declared one, and else must be empty.
   */
  private static List<String> matchUnnamedLastField(List<String> header, List<Field> declared) {
    List<String> named = removeTrailingField(header);
    int last = named.size();
    if (last == header.size()
        || FieldNames.findField(declared, header.getLast()) >= 0
        || declared.stream()
            .allMatch(column -> named.stream().anyMatch(column.name()::equalsIgnoreCase))) {
      return header;
    }
    boolean isDeclaredHeader =
        header.size() == declared.size()
            && IntStream.range(0, last)
                .allMatch(i -> FieldNames.findField(declared, named.get(i)) == i);
    return Stream.concat(
            named.stream(), Stream.of(isDeclaredHeader ? declared.getLast().name() : NO_COLUMN))
        .toList();
  }

  /** Removes the unnamed field after a delimiter at the end of the header. */
  private static List<String> removeTrailingField(List<String> header) {
    int last = header.size() - 1;
    return header.getLast().equals(FileLayout.createDefaultName(last))
        ? header.subList(0, last)
        : header;
  }
}
