package io.lineal.format.parquet.read;

import io.lineal.core.type.DataType;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;

/**
 * A field of a file's schema, with Parquet's list wrappers removed.
 *
 * @param slotLevel the definition level from which an entry stands for a row of this field's
 *     column, null or not: that of the element of the closest enclosing list
 * @param definitionLevel the definition level from which the field is not null
 * @param repetitionLevel the number of enclosing lists
 * @param leafIndex the index of a primitive field's chunk in a row group; otherwise -1
 */
record FileField(
    SchemaElement element,
    DataType type,
    List<FileField> children,
    int slotLevel,
    int definitionLevel,
    int repetitionLevel,
    int leafIndex) {
  String getName() {
    return element.getName();
  }

  boolean isLeaf() {
    return leafIndex >= 0;
  }

  /** Returns the primitive fields at or below this one. */
  Stream<FileField> streamLeaves() {
    return isLeaf() ? Stream.of(this) : children.stream().flatMap(FileField::streamLeaves);
  }
}
