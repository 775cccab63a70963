package io.lineal.shuffle;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Seeded pages with every layout, input encoding and kind of string data. */
final class RandomPages {
  static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.STRING,
          DataType.STRING,
          DataType.BINARY,
          DataType.createDecimal(30, 2),
          DataType.createArray(DataType.STRING));

  private final Random random;
  private final int distinctStringCount;
  private final int maxBinaryLength;
  private final double nullFraction;
  private final FlatColumn[] dictionaries = new FlatColumn[TYPES.size()];

  RandomPages(Random random) {
    this.random = random;
    distinctStringCount = 1 << random.nextInt(18);
    maxBinaryLength = random.nextBoolean() ? 8 : 60;
    nullFraction = List.of(0.0, 0.01, 0.6, 1.0).get(random.nextInt(4));
  }

  List<Page> createPages(int rowCount) {
    List<Page> pages = new ArrayList<>();
    int remaining = rowCount;
    while (remaining > 0) {
      int pageRowCount = Math.min(remaining, 1 + random.nextInt(random.nextBoolean() ? 10 : 6000));
      Column[] columns = new Column[TYPES.size()];
      Arrays.setAll(columns, column -> createColumn(column, pageRowCount));
      pages.add(new Page(pageRowCount, columns));
      remaining -= pageRowCount;
    }
    return pages;
  }

  private Column createColumn(int column, int rowCount) {
    if (column == 0 || random.nextInt(3) > 0) {
      return createFlatColumn(column, rowCount);
    }
    if (random.nextInt(8) == 0) {
      return new ConstantColumn(rowCount, createFlatColumn(column, 1));
    }
    if (dictionaries[column] == null || random.nextInt(4) == 0) {
      dictionaries[column] = createFlatColumn(column, 1 + random.nextInt(3000));
    }
    return new DictionaryColumn(
        rowCount,
        random.ints(rowCount, 0, dictionaries[column].rowCount()).toArray(),
        dictionaries[column]);
  }

  private FlatColumn createFlatColumn(int column, int rowCount) {
    List<Object> values = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      values.add(column > 0 && random.nextDouble() < nullFraction ? null : createValue(column));
    }
    return JavaValues.createColumn(TYPES.get(column), values);
  }

  private Object createValue(int column) {
    return switch (column) {
      case 0 -> random.nextLong();
      case 1 -> 1_800_000_000_000_000L + 1000L * random.nextInt(1_000_000);
      case 2 -> List.of("", "US", "DE", "affiliate", "\0", "\0\0").get(random.nextInt(6));
      case 3 ->
          "https://example.org/ü/"
              + random.nextInt(distinctStringCount)
              + (random.nextInt(500) == 0
                  ? Character.toString(0x4e00 + random.nextInt(999)) + "\0"
                  : "");
      case 4 -> {
        byte[] bytes =
            new byte[random.nextInt(20_000) == 0 ? 1_200_000 : random.nextInt(maxBinaryLength)];
        random.nextBytes(bytes);
        yield bytes.length > maxBinaryLength && distinctStringCount % 3 != 1
            ? Arrays.copyOf(bytes, 300)
            : bytes;
      }
      case 5 -> new BigDecimal(new BigInteger(1 + random.nextInt(90), random), 2).negate();
      default -> Arrays.asList("x" + random.nextInt(9), null).subList(0, random.nextInt(3));
    };
  }
}
