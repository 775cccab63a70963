package io.lineal.testing.tables;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Type;

/** Generates SQL constants for columns. Most are of another type, and a few cannot be stored. */
final class RandomValues {
  private static final List<String> NUMBERS =
      List.of(
          "1",
          "2L",
          "-7Y",
          "1.995",
          "-2.5",
          "1234567 / 1e6",
          "0.1F",
          "2.675D",
          "16777217",
          "0.005");
  private static final List<String> DATE_TIMES =
      List.of(
          "DATE '2027-01-08'",
          "DATE '1969-12-31'",
          "TIMESTAMP '2027-01-08 23:59:59.999999'",
          "TIMESTAMP_NTZ '1969-12-31 01:02:03'");
  private static final List<String> STRINGS = List.of("'a'", "''", "'ü/= '", "'null'", "'1'");
  private static final List<String> OTHERS =
      List.of(
          "true",
          "X'61'",
          "'1'",
          "1",
          "3000000000",
          "1e30",
          "double('NaN')",
          "DATE '2027-01-08'",
          "array(1)",
          "INTERVAL 1 DAY");

  private final Random random;

  RandomValues(Random random) {
    this.random = random;
  }

  <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  String createValue(Type type) {
    if (random.nextInt(40) == 0) {
      return choose(OTHERS);
    }
    if (random.nextInt(8) == 0) {
      return "NULL";
    }
    return switch (type.typeId()) {
      case BOOLEAN -> Boolean.toString(random.nextBoolean());
      case DATE, TIMESTAMP -> choose(DATE_TIMES);
      case STRING -> choose(choose(List.of(STRINGS, STRINGS, NUMBERS, DATE_TIMES)));
      case LIST -> "array(%s)".formatted(createValue(type.asListType().elementType()));
      case MAP -> "map('k', %s)".formatted(createValue(type.asMapType().valueType()));
      case STRUCT -> {
        // The names are in the table's order or reversed, which must not affect the positions.
        var fields = type.asStructType().fields();
        var named = random.nextInt(4) == 0 ? fields.reversed() : fields;
        yield IntStream.range(0, fields.size())
            .mapToObj(
                i -> "'%s', %s".formatted(named.get(i).name(), createValue(fields.get(i).type())))
            .collect(Collectors.joining(", ", "named_struct(", ")"));
      }
      default -> choose(NUMBERS);
    };
  }

  /** Returns one of few values, so that writes hit existing partitions. */
  String createPartitionValue(Type type) {
    return choose(
        switch (type.typeId()) {
          case DATE -> List.of("DATE '2027-01-08'", "DATE '1969-12-31'", "NULL");
          case STRING -> List.of("'a'", "''", "'ü/= '", "NULL");
          case TIMESTAMP ->
              List.of(
                  "TIMESTAMP '2027-01-08 23:59:59'",
                  "TIMESTAMP '2027-01-08 00:00:00'",
                  "TIMESTAMP '1969-12-31 01:02:03'",
                  "NULL");
          default -> List.of("1", "2", "-3", "NULL");
        });
  }
}
