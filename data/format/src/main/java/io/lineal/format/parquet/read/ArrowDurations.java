package io.lineal.format.parquet.read;

import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The units of a file's Arrow durations. Parquet stores them as plain integers, and only the Arrow
 * schema in the footer has their unit.
 */
final class ArrowDurations {
  /** Precedes a duration's path in the scan option that has its unit in the sampled files. */
  static final String OPTION_PREFIX = "sample.duration_unit.";

  private static final String PROPERTY = "ARROW:schema";

  // Field indexes and values from Arrow's Message.fbs and Schema.fbs.
  private static final int MESSAGE_HEADER = 2;
  private static final int SCHEMA_FIELDS = 1;
  private static final int FIELD_NAME = 0;
  private static final int FIELD_TYPE_TAG = 2;
  private static final int FIELD_TYPE = 3;
  private static final int FIELD_CHILDREN = 5;
  private static final int DURATION_UNIT = 0;
  private static final int DURATION_TAG = 18;
  private static final List<TimeUnit> UNITS =
      List.of(TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

  /**
   * @param path the names of the column and the enclosed struct fields, in lower case
   */
  record DurationLeaf(String path, TimeUnit unit) {}

  /** A FlatBuffers table. */
  private record Table(ByteBuffer bytes, int position) {
    /** Returns the position of a field, or -1 if it has its default value. */
    int findField(int index) {
      int vtable = position - bytes.getInt(position);
      int entry = (index + 2) * Short.BYTES;
      int offset = entry < bytes.getChar(vtable) ? bytes.getChar(vtable + entry) : 0;
      return offset == 0 ? -1 : position + offset;
    }

    int followOffset(int offsetPosition) {
      return offsetPosition + bytes.getInt(offsetPosition);
    }

    Table getTable(int index) {
      return new Table(bytes, followOffset(findField(index)));
    }

    List<Table> getTables(int index) {
      if (findField(index) < 0) {
        return List.of();
      }
      int vector = followOffset(findField(index));
      Objects.checkIndex(bytes.getInt(vector), bytes.limit());
      return IntStream.rangeClosed(1, bytes.getInt(vector))
          .mapToObj(i -> new Table(bytes, followOffset(vector + i * Integer.BYTES)))
          .toList();
    }

    String getString(int index) {
      if (findField(index) < 0) {
        return "";
      }
      int start = followOffset(findField(index));
      return StandardCharsets.UTF_8
          .decode(bytes.slice(start + Integer.BYTES, bytes.getInt(start)))
          .toString();
    }
  }

  private final Map<Integer, DurationLeaf> durationsByLeafIndex = new HashMap<>();

  /** {@code properties} is the footer's key-value metadata. */
  ArrowDurations(Map<String, String> properties, List<FileField> columns) {
    String encoded = properties.get(PROPERTY);
    if (encoded == null) {
      return;
    }
    try {
      ByteBuffer bytes =
          ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
      // The message follows its length, and since Arrow 0.15 a continuation marker of -1.
      int start = bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES;
      Table message = new Table(bytes, start + bytes.getInt(start));
      addFields(columns, message.getTable(MESSAGE_HEADER).getTables(SCHEMA_FIELDS), "");
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      // The property is optional, and readers outside Arrow accept a file whatever its value.
      durationsByLeafIndex.clear();
    }
  }

  @Nullable DurationLeaf findDuration(FileField leaf) {
    return durationsByLeafIndex.get(leaf.leafIndex());
  }

  List<DurationLeaf> listDurations() {
    return List.copyOf(durationsByLeafIndex.values());
  }

  private void addFields(List<FileField> fields, List<Table> arrowFields, String pathPrefix) {
    Map<String, Table> arrowFieldsByName = new HashMap<>();
    arrowFields.forEach(field -> arrowFieldsByName.put(field.getString(FIELD_NAME), field));
    for (FileField field : fields) {
      Table arrowField = arrowFieldsByName.get(field.getName());
      if (arrowField != null) {
        addField(field, arrowField, pathPrefix + field.getName().toLowerCase(Locale.ROOT));
      }
    }
  }

  /** Matches by position, because the two schemas may name the key and the value differently. */
  private void addMapEntry(FileField entry, Table arrowEntry, String pathPrefix) {
    List<Table> arrowFields = arrowEntry.getTables(FIELD_CHILDREN);
    addField(entry.children().get(0), arrowFields.get(0), pathPrefix + "key");
    addField(entry.children().get(1), arrowFields.get(1), pathPrefix + "value");
  }

  private void addField(FileField field, Table arrowField, String path) {
    List<Table> children = arrowField.getTables(FIELD_CHILDREN);
    if (field.type().kind() == TypeKind.STRUCT) {
      addFields(field.children(), children, path + ".");
    } else if (field.type().kind() == TypeKind.MAP && children.size() == 1) {
      addMapEntry(field.children().getFirst(), children.getFirst(), path + ".");
    } else if (!field.isLeaf() && children.size() == 1) {
      addField(field.children().getFirst(), children.getFirst(), path);
    } else if (field.type().equals(DataType.BIGINT)
        && arrowField.bytes().get(arrowField.findField(FIELD_TYPE_TAG)) == DURATION_TAG) {
      int position = arrowField.getTable(FIELD_TYPE).findField(DURATION_UNIT);
      TimeUnit unit =
          position < 0 ? TimeUnit.MILLISECONDS : UNITS.get(arrowField.bytes().getShort(position));
      durationsByLeafIndex.put(field.leafIndex(), new DurationLeaf(path, unit));
    }
  }
}
