package io.lineal.testing.sql;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The literals of values.txt that suit one template. The file explains its format. */
final class SampleValues {
  private static final List<String> LINES = readLines("values.txt");

  /** The templates whose result or run time grows with the value of the second argument. */
  private static final Pattern SIZED =
      Pattern.compile("(repeat|[lr]pad|format_number|round|ceil|ceiling|floor)\\(");

  private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");
  private static final List<String> CHARACTERS =
      List.of("a", "a", "b", "c", "A", "x", "1", " ", ",", ".", "-", "\\n", "é", "Σ", "日", "😀");

  private final Map<String, List<String>> generalValues = new LinkedHashMap<>();
  private final Map<String, List<String>> specificValues = new LinkedHashMap<>();
  private final int firstSizeIndex;

  SampleValues(ExpressionTemplate template) {
    firstSizeIndex =
        template.text().matches("(space|sequence)\\(.*")
            ? 0
            : SIZED.matcher(template.text()).find() ? 1 : Integer.MAX_VALUE;
    for (String line : LINES) {
      String[] fields = line.split(" :: ", -1);
      boolean isSpecific = fields.length == 3;
      if (!isSpecific || Pattern.compile(fields[1]).matcher(template.text()).find()) {
        (isSpecific ? specificValues : generalValues)
            .computeIfAbsent(fields[0], _ -> new ArrayList<>())
            .addAll(List.of(fields[fields.length - 1].split(" ¦ ", -1)));
      }
    }
  }

  /** Returns the lines of a file of the differential test, without comments. */
  static List<String> readLines(String name) {
    Path directory =
        Path.of(System.getProperty("lineal.home"), "testing/system/src/test/resources/spark");
    try {
      return Files.readAllLines(directory.resolve(name)).stream()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> listTypes() {
    return List.copyOf(generalValues.keySet());
  }

  /** Returns a type that fits the parameter type {@code declared} of a signature. */
  String drawType(String declared, Random random) {
    String pattern =
        switch (declared) {
          case "NUMERIC" -> "(TINY|SMALL|BIG)?INT|FLOAT|DOUBLE|DECIMAL.*";
          case "INTEGRAL" -> "(TINY|SMALL|BIG)?INT";
          default -> declared.replaceAll("[<(].*", "").replace(" or ", "|") + "([<(].*)?";
        };
    List<String> matching = listTypes().stream().filter(type -> type.matches(pattern)).toList();
    return drawElement(matching.isEmpty() ? listTypes() : matching, random);
  }

  String drawValue(String type, int index, Random random) {
    if (random.nextInt(16) == 0 && !type.equals("NULL")) {
      return "CAST(NULL AS %s)"
          .formatted(
              type.replace("_DAY_TIME", " DAY TO SECOND").replace("_YEAR_MONTH", " YEAR TO MONTH"));
    }
    List<String> specific =
        specificValues.getOrDefault(type + "$" + index, specificValues.get(type));
    List<String> values =
        specific != null && random.nextInt(5) > 0 ? specific : generalValues.get(type);
    String value =
        specific == null && random.nextInt(4) == 0
            ? generateValue(type, random).orElseGet(() -> drawElement(values, random))
            : drawElement(values, random);
    if (!value.startsWith("!")) {
      return value;
    }
    return index >= firstSizeIndex ? drawValue(type, index, random) : value.substring(1);
  }

  /** Returns a value that values.txt does not list, so that each seed tries new ones. */
  private static Optional<String> generateValue(String type, Random random) {
    long integer = random.nextLong() >> random.nextInt(Long.SIZE);
    Matcher decimal = DECIMAL.matcher(type);
    if (decimal.matches()) {
      int bitCount = random.nextInt(Integer.parseInt(decimal.group(1)) * 33 / 10 + 1);
      BigDecimal value =
          new BigDecimal(new BigInteger(bitCount, random), Integer.parseInt(decimal.group(2)));
      return Optional.of(
          "!CAST('%s' AS %s)".formatted(random.nextBoolean() ? value : value.negate(), type));
    }
    return Optional.ofNullable(
        switch (type) {
          case "INT" -> Integer.toString(random.nextInt(-12, 40));
          case "BIGINT" -> "!" + integer + "L";
          case "FLOAT", "DOUBLE" ->
              "!CAST('%dE%d' AS %s)".formatted(integer, random.nextInt(-20, 4), type);
          case "STRING" ->
              Stream.generate(() -> drawElement(CHARACTERS, random))
                  .limit(random.nextInt(1, 20))
                  .collect(Collectors.joining("", "'", "'"));
          default -> null;
        });
  }

  static <T> T drawElement(List<T> list, Random random) {
    return list.get(random.nextInt(list.size()));
  }
}
