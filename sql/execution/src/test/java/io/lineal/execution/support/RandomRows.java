package io.lineal.execution.support;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.column.Page;
import io.lineal.core.pattern.PatternPart;
import io.lineal.core.pattern.StringPattern;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded rows of boxed values, and their pages in random encodings. */
public final class RandomRows {
  public static final DataType WIDE_DECIMAL = DataType.createDecimal(38, 2);
  public static final DataType NESTED =
      DataType.createStruct(
          List.of(
              new Field("ratio", DataType.DOUBLE),
              new Field("tags", DataType.createArray(DataType.STRING))));
  public static final List<DataType> KEY_TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INT,
          DataType.STRING,
          DataType.STRING,
          DataType.DOUBLE,
          WIDE_DECIMAL,
          DataType.createArray(DataType.INT),
          NESTED);

  private static final double[] SPECIAL_DOUBLES = {
    0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, Double.MIN_VALUE
  };
  private static final long[] SPECIAL_LONGS = {0, Long.MIN_VALUE, Long.MAX_VALUE, -1};
  private static final String[] STRING_PREFIXES = {"", "é\0", "https://shop.example/products/"};

  /** The first matches the strings of up to 16 bytes, and the second those with a short suffix. */
  private static final List<StringPattern> PATTERNS =
      List.of(
          new StringPattern(
              List.of(
                  new PatternPart.Text(8, true, 0, -1, 0),
                  new PatternPart.Text(8, true, 0, -1, 0))),
          new StringPattern(
              List.of(
                  new PatternPart.Digits(2), new PatternPart.Text(2, true, 0, 0x7F7FL << 48, 0))));

  private final Random random;

  /** Separate, so that the forms of strings do not change a seed's rows and pages. */
  private final Random formRandom;

  public RandomRows(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    formRandom = new Random(new SplittableRandom(~seed).nextLong());
  }

  public Random getRandom() {
    return random;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public List<DataType> pickKeyTypes(int count) {
    return Stream.generate(() -> pick(KEY_TYPES)).limit(count).toList();
  }

  public SortKey pickSortKey(int column) {
    return new SortKey(column, random.nextBoolean(), random.nextBoolean());
  }

  /**
   * Returns rows whose column {@code i} has up to {@code cardinalities[i]} values. Some columns
   * have nulls, and in some, one value has 30% of the rows.
   */
  public List<List<Object>> createRows(
      List<DataType> types, List<Integer> cardinalities, int rowCount) {
    List<List<Object>> rows =
        Stream.<List<Object>>generate(ArrayList::new).limit(rowCount).toList();
    for (int i = 0; i < types.size(); i++) {
      double nullFraction = pick(List.of(0.0, 0.0, 0.1));
      double hotFraction = pick(List.of(0.0, 0.0, 0.3));
      for (List<Object> row : rows) {
        int index = random.nextDouble() < hotFraction ? 0 : random.nextInt(cardinalities.get(i));
        row.add(random.nextDouble() < nullFraction ? null : createValue(types.get(i), index));
      }
    }
    return rows;
  }

  /** Returns value number {@code index} of a type. INT values are small and dense. */
  public static Object createValue(DataType type, int index) {
    long bits = new SplittableRandom(index).nextLong();
    return switch (type.kind()) {
      case BOOLEAN -> index % 2 == 0;
      case INT -> index - 3L;
      case BIGINT -> index < SPECIAL_LONGS.length ? SPECIAL_LONGS[index] : bits >> (index % 3 * 20);
      case DOUBLE -> index < SPECIAL_DOUBLES.length ? SPECIAL_DOUBLES[index] : bits / 1e9;
      case DECIMAL ->
          new BigDecimal(BigInteger.valueOf(bits).shiftLeft(index % 2 * 40), type.scale());
      case STRING ->
          STRING_PREFIXES[index % 3]
              + "0".repeat(index / 3 % 11)
              + (index < 33 ? "" : Integer.toString(index, 36));
      case ARRAY ->
          IntStream.range(0, index % 4)
              .mapToObj(
                  i ->
                      (index + i) % 7 == 0
                          ? null
                          : createValue(type.getElementType(), index / 4 + i))
              .toList();
      case STRUCT ->
          Arrays.asList(
              index % 11 == 10 ? null : createValue(type.children().get(0).type(), index % 9),
              createValue(type.children().get(1).type(), index / 9));
      default -> throw new IllegalArgumentException("No values of type " + type);
    };
  }

  /** Cuts the rows into pages of random sizes, and encodes each column at random. */
  public List<Page> createPages(List<DataType> types, List<List<Object>> rows) {
    int maxPageSize = pick(List.of(Math.max(3, rows.size() / 50), 1000, 6000));
    List<ColumnEncoder> encoders =
        IntStream.range(0, types.size())
            .mapToObj(
                i -> new ColumnEncoder(types.get(i), rows.stream().map(row -> row.get(i)).toList()))
            .toList();
    List<Page> pages = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += pages.getLast().rowCount()) {
      int first = start;
      int end = Math.min(rows.size(), start + 1 + random.nextInt(maxPageSize));
      pages.add(
          new Page(
              end - start,
              encoders.stream()
                  .map(encoder -> encoder.encodeRange(first, end))
                  .toArray(Column[]::new)));
    }
    return pages;
  }

  private final class ColumnEncoder {
    private final DataType type;
    private final List<Object> values;
    private final List<Object> entries;
    private final Map<Object, Integer> entryIds = new HashMap<>();
    private final FlatColumn sharedDictionary;
    private final int preferredEncoding;
    private final int preferredForm;

    ColumnEncoder(DataType type, List<Object> values) {
      preferredEncoding = random.nextInt(3);
      preferredForm = formRandom.nextInt(PATTERNS.size() + 1);
      this.type = type;
      this.values = values;
      entries = new ArrayList<>(new LinkedHashSet<>(values));
      Collections.shuffle(entries, random);
      entries.forEach(entry -> entryIds.put(entry, entryIds.size()));
      sharedDictionary = createColumn(entries);
    }

    /** Strings are plain or packed, in most columns with one form throughout. */
    private FlatColumn createColumn(List<Object> rows) {
      FlatColumn column = JavaValues.createColumn(type, rows);
      int form =
          preferredEncoding == 2 && formRandom.nextInt(4) == 0
              ? formRandom.nextInt(PATTERNS.size() + 1)
              : preferredForm;
      return column instanceof BytesColumn text && form < PATTERNS.size()
          ? new BytesColumn(
              rows.size(), PackedStrings.packStrings(PATTERNS.get(form), text), text.nulls())
          : column;
    }

    Column encodeRange(int start, int end) {
      List<Object> range = values.subList(start, end);
      if (new HashSet<>(range).size() == 1 && random.nextBoolean()) {
        return new ConstantColumn(range.size(), createColumn(range.subList(0, 1)));
      }
      return switch (random.nextInt(4) == 0 ? random.nextInt(3) : preferredEncoding) {
        case 0 -> createColumn(range);
        case 1 ->
            new DictionaryColumn(
                range.size(), range.stream().mapToInt(entryIds::get).toArray(), sharedDictionary);
        default ->
            new DictionaryColumn(
                range.size(),
                IntStream.range(0, range.size()).map(i -> range.size() - 1 - i).toArray(),
                createColumn(range.reversed()));
      };
    }
  }
}
