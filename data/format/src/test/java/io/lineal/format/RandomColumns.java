package io.lineal.format;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.text.TypeParser;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates columns of every type, with distributions that lead the writer to each encoding. */
final class RandomColumns {
  static final List<Field> SCHEMA =
      TypeParser.parseSchema(
          """
      flag BOOLEAN, tiny TINYINT, small SMALLINT, number INT, big BIGINT, single FLOAT, dual DOUBLE,
      decimal9 DECIMAL(9,2), decimal18 DECIMAL(18,4), decimal19 DECIMAL(19,0), decimal38 DECIMAL(38,10),
      day DATE, instant TIMESTAMP, local TIMESTAMP_NTZ, text STRING, bytes BINARY,
      numbers ARRAY<BIGINT>, matrix ARRAY<ARRAY<STRING>>, point STRUCT<x: INT, inner: STRUCT<y: STRING>>,
      items ARRAY<STRUCT<name: STRING, tags: ARRAY<DECIMAL(22,2)>>>""");

  private final Random random;
  private double nullShare;
  private int valueBits;

  RandomColumns(long seed) {
    random = new Random(seed);
  }

  /** Each column keeps its distribution for a few pages, and then changes it. */
  List<Page> generatePages(List<Field> schema, int pageCount, int maximumRowCount) {
    long[] distributions = random.longs(schema.size()).toArray();
    List<Page> pages = new ArrayList<>();
    for (int i = 0; i < pageCount; i++) {
      int rowCount = 1 + random.nextInt(maximumRowCount);
      Column[] columns = new Column[schema.size()];
      for (int column = 0; column < columns.length; column++) {
        distributions[column] = random.nextInt(8) == 0 ? random.nextLong() : distributions[column];
        SplittableRandom choice = new SplittableRandom(distributions[column]);
        nullShare = new double[] {0, 0, 0.005, 0.4, 1}[choice.nextInt(5)];
        valueBits = new int[] {1, 3, 9, 20, 41, 58, 64}[choice.nextInt(7)];
        columns[column] = generateColumn(schema.get(column).type(), rowCount);
      }
      pages.add(new Page(rowCount, columns));
    }
    return pages;
  }

  private Column generateColumn(DataType type, int rowCount) {
    return switch (random.nextInt(8)) {
      case 0 -> new ConstantColumn(rowCount, generateFlatColumn(type, 1));
      case 1, 2 ->
          new DictionaryColumn(
              rowCount, random.ints(rowCount + 3, 0, 50).toArray(), generateFlatColumn(type, 50));
      default -> generateFlatColumn(type, rowCount);
    };
  }

  private FlatColumn generateFlatColumn(DataType type, int rowCount) {
    return JavaValues.createColumn(
        type, IntStream.range(0, rowCount).mapToObj(_ -> generateValue(type)).toList());
  }

  private Object generateValue(DataType type) {
    if (random.nextDouble() < nullShare) {
      return null;
    }
    long value = random.nextLong() >> (Long.SIZE - valueBits);
    return switch (type.kind()) {
      case BOOLEAN -> (value & 1) != 0;
      case TINYINT -> (byte) value;
      case SMALLINT -> (short) value;
      case INT -> (int) value;
      case FLOAT, DOUBLE -> value % 1000 == 7 ? Double.NaN : value / 8.0;
      case DECIMAL ->
          new BigDecimal(
              BigInteger.valueOf(value).pow(3).remainder(BigInteger.TEN.pow(type.precision())),
              type.scale());
      case DATE -> LocalDate.ofEpochDay(value % 100_000);
      case TIMESTAMP -> Instant.ofEpochMilli(value % (1L << 42));
      case TIMESTAMP_NTZ -> LocalDateTime.ofEpochSecond(value % (1L << 32), 1000, ZoneOffset.UTC);
      case STRING ->
          value == 0
              ? ""
              : Long.toString(value, 36) + "é😀".repeat((int) (value & 3) * (int) (value & 7));
      case BINARY -> BigInteger.valueOf(value).pow((int) (value & 15)).toByteArray();
      case ARRAY ->
          IntStream.range(0, random.nextInt(4))
              .mapToObj(_ -> generateValue(type.getElementType()))
              .toList();
      case STRUCT -> type.children().stream().map(field -> generateValue(field.type())).toList();
      default -> value;
    };
  }
}
