package io.lineal.format.parquet.read;

import io.lineal.core.type.TypeKind;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** Removes from a footer the bounds by which a scan could skip a row group that has a match. */
final class UnreliableBounds {
  /**
   * Arrow before 4.0 (PARQUET-1655) and releases of ClickHouse until 2025 misorder decimal bytes.
   */
  private static final Pattern FAULTY_DECIMAL_WRITER =
      Pattern.compile("parquet-cpp version|ClickHouse");

  private UnreliableBounds() {}

  static void removeBounds(FileMetaData footer) {
    List<FileField> leaves =
        SchemaConverter.convertSchema(footer.getSchema()).stream()
            .flatMap(FileField::streamLeaves)
            .toList();
    for (FileField leaf : leaves) {
      if (!isReliable(footer, leaf)) {
        footer.getRow_groups().forEach(rowGroup -> removeChunkBounds(rowGroup, leaf.leafIndex()));
      }
    }
  }

  /**
   * The format gives bounds a meaning only with a column order, but signed integers have just one.
   */
  private static boolean isReliable(FileMetaData footer, FileField leaf) {
    if (ChunkStatistics.isSignedInteger(leaf.element())) {
      return true;
    }
    boolean hasTypeOrder =
        leaf.leafIndex() < footer.getColumn_ordersSize()
            && footer.getColumn_orders().get(leaf.leafIndex()).isSetTYPE_ORDER();
    return hasTypeOrder
        && !(leaf.type().kind() == TypeKind.DECIMAL
            && footer.isSetCreated_by()
            && FAULTY_DECIMAL_WRITER.matcher(footer.getCreated_by()).lookingAt());
  }

  private static void removeChunkBounds(RowGroup rowGroup, int leafIndex) {
    ColumnChunk chunk = rowGroup.getColumns().get(leafIndex);
    if (chunk.isSetMeta_data() && chunk.getMeta_data().isSetStatistics()) {
      chunk.getMeta_data().getStatistics().unsetMin_value();
      chunk.getMeta_data().getStatistics().unsetMax_value();
    }
  }
}
