package io.lineal.format.json;

import io.lineal.core.Heap;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.format.scan.SampleMemory;
import io.lineal.format.schema.TextProfile;
import io.lineal.format.text.AmbiguousNumbers;
import io.lineal.format.text.TextSampling;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kinds of value that a sample has at one path, and their size. */
final class ObservedType {
  /** An object with more distinct keys is a map, and stays JSON text. */
  private static final int MAX_FIELD_COUNT = 2000;

  private static final int MAX_SAFE_LONG_DIGITS = 18;
  private static final int BIGINT_PRECISION = 20;

  /** Numbers are listed from the narrowest to the widest. */
  private enum Kind {
    BOOLEAN,
    LONG,
    WIDE_INTEGER,
    DOUBLE,
    STRING,
    ARRAY,
    OBJECT
  }

  private static final Set<Kind> NUMBERS = EnumSet.of(Kind.LONG, Kind.WIDE_INTEGER, Kind.DOUBLE);

  /** Charges the growth of one tree of types to the heap. */
  private static final class TreeMemory {
    /** The size of a type with its collections. */
    private static final int KEY_BYTES = 1 << 10;

    private static final long CHECK_INTERVAL_BYTES = 256 << 10;

    private long byteCount;
    private long checkedBytes;

    void addBytes(long addedBytes) {
      byteCount += addedBytes;
      if (byteCount - checkedBytes >= CHECK_INTERVAL_BYTES) {
        checkedBytes = byteCount;
        Cancellation.checkCancelled();
        SampleMemory.reserveForGrowth(byteCount);
        Heap.checkAvailableBytes(
            "The schema of JSON objects with so many distinct keys, unless the option schema declares it,",
            Runtime.getRuntime().maxMemory() / 16);
      }
    }
  }

  /** The size of an entry of {@link #predecessors} or {@link #fieldsBySpelling}. */
  private static final int ENTRY_BYTES = 64;

  private final TreeMemory memory;
  private final boolean isRoot;

  /** Whether further keys are skipped: the object is a map, or the schema is declared. */
  private boolean ignoresNewKeys;

  private final String name;
  private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
  private final Map<String, ObservedType> children = new LinkedHashMap<>();
  private final Map<String, ObservedType> fieldsBySpelling = new HashMap<>();

  /** The fields whose key is directly before this one's in some object. */
  private final Set<ObservedType> predecessors = new HashSet<>();

  private @Nullable ObservedType element;
  private long byteCount;
  private int maxDigitCount;
  private @Nullable String firstRoundedInteger;
  private final TextProfile profile = new TextProfile();

  /** The first value other than a number, null and "". */
  private @Nullable String firstNonNumber;

  private ObservedType(String name, TreeMemory memory, boolean isRoot) {
    this.name = name;
    this.memory = memory;
    this.isRoot = isRoot;
    memory.addBytes(TreeMemory.KEY_BYTES + 2L * name.length());
  }

  /** Returns the type of a table's rows, which has only the fields of a declared schema. */
  static ObservedType createRoot(@Nullable List<Field> declaredSchema) {
    ObservedType root = new ObservedType("", new TreeMemory(), true);
    if (declaredSchema != null) {
      declaredSchema.forEach(field -> root.findOrAddField(field.name()));
      root.ignoresNewKeys = true;
    }
    return root;
  }

  void observeValue(JsonScanner scanner) {
    byte first = scanner.peekToken();
    int start = scanner.getPosition();
    switch (first) {
      case '"' -> observeString(scanner);
      case '{' -> observeObject(scanner);
      case '[' -> {
        observeNonNumber(Kind.ARRAY, "[...]");
        for (boolean hasItem = scanner.startItems(']');
            hasItem;
            hasItem = scanner.continueItems(']')) {
          getElement().observeValue(scanner);
        }
      }
      default -> {
        if (scanner.isSingleQuoteNext()) {
          observeString(scanner);
        } else {
          observeScalar(scanner);
        }
      }
    }
    byteCount += scanner.getPosition() - start;
  }

  void mergeType(ObservedType other) {
    kinds.addAll(other.kinds);
    maxDigitCount = Math.max(maxDigitCount, other.maxDigitCount);
    profile.mergeProfile(other.profile);
    firstNonNumber = firstNonNumber == null ? other.firstNonNumber : firstNonNumber;
    firstRoundedInteger =
        firstRoundedInteger == null ? other.firstRoundedInteger : firstRoundedInteger;
    if (other.ignoresNewKeys && !isRoot) {
      convertToMap();
    }
    for (ObservedType child : other.children.values()) {
      ObservedType field = findOrAddField(child.name);
      if (field != null) {
        field.mergeType(child);
      }
    }
    for (ObservedType child : other.children.values()) {
      ObservedType field = findOrAddField(child.name);
      if (field != null) {
        child.predecessors.forEach(before -> field.addPredecessor(findOrAddField(before.name)));
      }
    }
    if (other.element != null) {
      getElement().mergeType(other.element);
    }
  }

  List<Field> inferFields() {
    return sortChildren().stream().map(child -> new Field(child.name, child.inferType())).toList();
  }

  /**
   * Returns the fields that Spark infers, sorted by name. It omits those that hold only empty
   * objects, whose paths after {@code prefix} go to {@code omissionListener}.
   */
  List<Field> inferSparkFields(String prefix, Consumer<String> omissionListener) {
    List<Field> fields = new ArrayList<>();
    for (ObservedType child : children.values()) {
      DataType type = child.inferSparkType(prefix + child.name, omissionListener);
      if (type == null) {
        omissionListener.accept(prefix + child.name);
      } else {
        fields.add(new Field(child.name, type));
      }
    }
    fields.sort(Comparator.comparing(Field::name));
    return fields;
  }

  private @Nullable DataType inferSparkType(String path, Consumer<String> omissionListener) {
    if (kinds.equals(Set.of(Kind.OBJECT)) && !ignoresNewKeys) {
      List<Field> fields = inferSparkFields(path + ".", omissionListener);
      return fields.isEmpty() ? null : DataType.createStruct(fields);
    } else if (kinds.equals(Set.of(Kind.ARRAY))) {
      DataType elementType = getElement().inferSparkType(path + ".element", omissionListener);
      return elementType == null ? null : DataType.createArray(elementType);
    } else if (NUMBERS.containsAll(kinds) && kinds.contains(Kind.DOUBLE)) {
      return DataType.DOUBLE;
    } else if (NUMBERS.containsAll(kinds) && kinds.contains(Kind.WIDE_INTEGER)) {
      return DataType.createDecimal(
          Math.max(maxDigitCount, kinds.contains(Kind.LONG) ? BIGINT_PRECISION : 0), 0);
    }
    return inferType();
  }

  /**
   * Returns the fields in the order that the keys have in all objects, which may omit some. The
   * first occurrence decides where the objects show no order, or contradict each other.
   */
  private List<ObservedType> sortChildren() {
    Set<ObservedType> remaining = new LinkedHashSet<>(children.values());
    List<ObservedType> sorted = new ArrayList<>();
    while (!remaining.isEmpty()) {
      Cancellation.checkCancelled();
      Optional<ObservedType> next =
          remaining.stream()
              .filter(child -> child.predecessors.stream().noneMatch(remaining::contains))
              .findFirst();
      if (next.isEmpty()) {
        return List.copyOf(children.values());
      }
      remaining.remove(next.get());
      sorted.add(next.get());
    }
    return sorted;
  }

  /**
   * Visits the nested fields and elements that are STRING, with their paths after {@code prefix}.
   */
  void visitStrings(String prefix, BiConsumer<String, ObservedType> visitor) {
    Stream.concat(children.values().stream(), Stream.ofNullable(getObservedElement()))
        .forEach(
            child -> {
              if (child.inferType().kind() == TypeKind.STRING) {
                visitor.accept(prefix + child.name, child);
              } else {
                child.visitStrings(prefix + child.name + ".", visitor);
              }
            });
  }

  /** Returns whether the sample has only null and "". */
  boolean isUntyped() {
    return kinds.isEmpty();
  }

  boolean hasOnlyNumbersOrOnlyObjects() {
    return !kinds.isEmpty() && (NUMBERS.containsAll(kinds) || kinds.equals(Set.of(Kind.OBJECT)));
  }

  /** Returns null unless this STRING has JSON numbers, and few values that resemble none. */
  @Nullable MixedText findMixedText(String remedy) {
    String value = firstNonNumber == null ? firstRoundedInteger : firstNonNumber;
    return value != null && !Collections.disjoint(kinds, NUMBERS) && profile.isMostlyTyped()
        ? profile.createMixedText(value, remedy)
        : null;
  }

  private @Nullable ObservedType getObservedElement() {
    return kinds.contains(Kind.ARRAY) ? getElement() : null;
  }

  /** Returns the size of the JSON text of a field's values. */
  long getFieldBytes(String fieldName) {
    ObservedType field = children.get(fieldName.toLowerCase(Locale.ROOT));
    return field == null ? 0 : field.byteCount;
  }

  /** Values of different kinds, and paths without any value, are STRING. */
  private DataType inferType() {
    if (kinds.isEmpty() || (kinds.size() > 1 && !NUMBERS.containsAll(kinds))) {
      return DataType.STRING;
    }
    return switch (Collections.max(kinds)) {
      case BOOLEAN -> DataType.BOOLEAN;
      case LONG -> DataType.BIGINT;
      case WIDE_INTEGER -> DataType.createDecimal(DataType.MAX_DECIMAL_PRECISION, 0);
      case DOUBLE -> firstRoundedInteger != null ? DataType.STRING : DataType.DOUBLE;
      case STRING -> DataType.STRING;
      case ARRAY -> DataType.createArray(getElement().inferType());
      case OBJECT -> children.isEmpty() ? DataType.STRING : DataType.createStruct(inferFields());
    };
  }

  private void observeObject(JsonScanner scanner) {
    observeNonNumber(Kind.OBJECT, "{...}");
    ObservedType previous = null;
    for (boolean hasItem = scanner.startItems('}'); hasItem; hasItem = scanner.continueItems('}')) {
      scanner.readKey();
      ObservedType field = ignoresNewKeys && !isRoot ? null : findSpelling(scanner.decodeText());
      if (field == null) {
        scanner.skipValue();
      } else {
        field.addPredecessor(previous);
        field.observeValue(scanner);
      }
      previous = field;
    }
  }

  /** As in Spark, "" fits every type. */
  private void observeString(JsonScanner scanner) {
    scanner.readString();
    if (scanner.getTextStart() < scanner.getTextEnd()) {
      observeNonNumber(
          Kind.STRING,
          decodeStart(scanner.getText(), scanner.getTextStart(), scanner.getTextEnd()));
    } else {
      profile.addValue("");
    }
  }

  private void observeScalar(JsonScanner scanner) {
    byte[] bytes = scanner.getBytes();
    int start = scanner.getPosition();
    JsonScanner.Scalar scalar = scanner.readScalar();
    int end = scanner.getPosition();
    String text = decodeStart(bytes, start, end);
    switch (scalar) {
      case NULL -> {}
      case BOOLEAN -> observeNonNumber(Kind.BOOLEAN, text);
      case FRACTION -> {
        kinds.add(Kind.DOUBLE);
        profile.addTypedValue(text);
      }
      case INTEGER -> {
        kinds.add(classifyInteger(bytes, start, end - start));
        maxDigitCount = Math.max(maxDigitCount, end - start - (bytes[start] == '-' ? 1 : 0));
        profile.addTypedValue(text);
        if (firstRoundedInteger == null && AmbiguousNumbers.isRoundedInteger(bytes, start, end)) {
          firstRoundedInteger = text;
        }
      }
    }
  }

  private void observeNonNumber(Kind kind, String text) {
    kinds.add(kind);
    profile.addValue(text);
    if (firstNonNumber == null) {
      firstNonNumber = text;
      memory.addBytes(text.length());
    }
  }

  private static Kind classifyInteger(byte[] bytes, int start, int length) {
    if (length <= MAX_SAFE_LONG_DIGITS) {
      return Kind.LONG;
    }
    if (length > DataType.MAX_DECIMAL_PRECISION) {
      return Kind.DOUBLE;
    }
    return new BigInteger(new String(bytes, start, length, StandardCharsets.US_ASCII)).bitLength()
            < Long.SIZE
        ? Kind.LONG
        : Kind.WIDE_INTEGER;
  }

  private static String decodeStart(byte[] bytes, int start, int end) {
    int length = Math.min(end - start, TextSampling.MAX_VALUE_BYTES);
    return new String(bytes, start, length, StandardCharsets.UTF_8);
  }

  private void addPredecessor(@Nullable ObservedType previous) {
    if (previous != null && predecessors.add(previous)) {
      memory.addBytes(ENTRY_BYTES);
    }
  }

  private @Nullable ObservedType findSpelling(String key) {
    ObservedType field = fieldsBySpelling.get(key);
    if (field == null) {
      field = findOrAddField(key);
      if (field != null) {
        fieldsBySpelling.put(key, field);
        memory.addBytes(ENTRY_BYTES + 2L * key.length());
      }
    }
    return field;
  }

  /** Returns null for a key that is skipped. */
  private @Nullable ObservedType findOrAddField(String fieldName) {
    String key = fieldName.toLowerCase(Locale.ROOT);
    ObservedType field = children.get(key);
    if (field != null || ignoresNewKeys) {
      return field;
    } else if (isRoot && children.size() == TextSampling.MAX_COLUMN_COUNT) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "The sampled JSON objects have at least %d distinct keys; the limit is %d. Declare the columns with the option schema"
              .formatted(children.size() + 1, TextSampling.MAX_COLUMN_COUNT));
    } else if (!isRoot && children.size() == MAX_FIELD_COUNT) {
      convertToMap();
      return null;
    }
    field = new ObservedType(fieldName, memory, false);
    children.put(key, field);
    return field;
  }

  /** A map stays JSON text, so the types of its values are of no use. */
  private void convertToMap() {
    ignoresNewKeys = true;
    children.clear();
    fieldsBySpelling.clear();
  }

  private ObservedType getElement() {
    if (element == null) {
      element = new ObservedType("element", memory, false);
    }
    return element;
  }
}
