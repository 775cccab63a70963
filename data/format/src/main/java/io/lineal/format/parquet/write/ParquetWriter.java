package io.lineal.format.parquet.write;

import io.lineal.core.Release;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.FileOptions;
import io.lineal.core.type.Layout;
import io.lineal.format.parquet.encoding.MetadataChecksums;
import io.lineal.format.parquet.write.ChunkWriter.WrittenChunk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Encodes one Parquet file in memory. */
public final class ParquetWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /** parquet-java ignores string statistics unless the writer's name has this form. */
  private static final String CREATED_BY = "lineal version " + Release.VERSION + " (build release)";

  private final FileSchema schema;
  private final PageCompressor compressor;
  private final FileOptions options;
  private final long memoryBytes;
  private final PageArena arena = new PageArena();
  private final FileContent content = new FileContent(arena);
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<List<WrittenChunk>> writtenChunks = new ArrayList<>();
  private final long[] nullCounts;
  private List<ChunkWriter> chunks = List.of();
  private long rowCount;
  private long rowGroupRowCount;
  private long metadataBytes;

  /** Creates a writer whose open pages and dictionaries stay within half of {@code memoryBytes}. */
  public ParquetWriter(FileSchema schema, PageCompressor compressor, long memoryBytes) {
    this.memoryBytes = memoryBytes;
    options = compressor.getOptions();
    this.schema = schema;
    this.compressor = compressor;
    nullCounts = new long[schema.getFields().size()];
    content.appendBytes(MAGIC);
  }

  /** Adds a non-empty page. Data pages end only between calls, so the page should be small. */
  public void addPage(Page page) {
    if (rowGroupRowCount == 0) {
      ChunkLimits limits =
          ChunkLimits.createForMemory(memoryBytes, schema.getLeaves().size(), options);
      chunks = new ArrayList<>();
      for (int column = 0; column < nullCounts.length; column++) {
        for (LeafColumn leaf : schema.selectLeaves(schema.getLeaves(), column)) {
          chunks.add(
              new ChunkWriter(
                  leaf,
                  compressor,
                  arena,
                  limits,
                  options.usesDeltaEncodings(),
                  options.getBoundLength(column)));
        }
      }
    }
    for (int i = 0; i < nullCounts.length; i++) {
      nullCounts[i] +=
          Shredder.writeColumn(
              schema.getFields().get(i).type(), page.getColumn(i), schema.selectLeaves(chunks, i));
    }
    rowCount += page.rowCount();
    rowGroupRowCount += page.rowCount();
    if (rowGroupRowCount >= options.rowGroupRowCount()
        || getFileBytes() - content.getSize() >= options.rowGroupBytes()) {
      finishRowGroup();
    }
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the size of the pages written so far. */
  public long getFileBytes() {
    long byteCount = content.getSize();
    for (ChunkWriter chunk : chunks) {
      byteCount += chunk.getCompressedBytes();
    }
    return byteCount;
  }

  public long getRetainedBytes() {
    long byteCount = content.getSize() + metadataBytes + arena.getUnusedBytes();
    for (ChunkWriter chunk : chunks) {
      byteCount += chunk.getRetainedBytes();
    }
    return byteCount;
  }

  public FileContent finishFile() {
    if (rowGroupRowCount > 0) {
      finishRowGroup();
    }
    writtenChunks.stream().flatMap(List::stream).forEach(this::writeOffsetIndex);
    FileMetaData metadata =
        new FileMetaData(1, schema.getElements(), rowCount, rowGroups)
            .setCreated_by(CREATED_BY)
            .setColumn_orders(
                Collections.nCopies(
                    schema.getLeaves().size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    byte[] footer = Thrift.serializeStructure(output -> Util.writeFileMetaData(metadata, output));
    appendStructure(footer);
    content.appendBytes(
        ByteBuffer.allocate(8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(footer.length)
            .put(MAGIC)
            .array());
    return content;
  }

  /** Returns the metrics of a finished file that the metrics modes permit. */
  public List<DataFile.ColumnMetrics> getMetrics() {
    return IntStream.range(0, nullCounts.length)
        .filter(column -> options.getBoundLength(column) != FileOptions.NO_METRICS)
        .mapToObj(this::computeMetrics)
        .toList();
  }

  private DataFile.ColumnMetrics computeMetrics(int column) {
    boolean isPrimitive = schema.getFields().get(column).type().children().isEmpty();
    long size = 0;
    ValueBounds bounds = ValueBounds.EMPTY;
    for (List<WrittenChunk> rowGroup : writtenChunks) {
      for (WrittenChunk chunk : schema.selectLeaves(rowGroup, column)) {
        size += chunk.metadata().getMeta_data().getTotal_compressed_size();
        bounds = isPrimitive ? bounds.mergeBounds(chunk.bounds()) : bounds;
      }
    }
    return new DataFile.ColumnMetrics(
        column,
        size,
        nullCounts[column],
        bounds.nanCount(),
        limitBound(column, bounds.lower(), false),
        limitBound(column, bounds.findManifestUpperBound(), true));
  }

  private Expression.@Nullable Literal limitBound(
      int column, Expression.@Nullable Literal bound, boolean isUpper) {
    int length = options.getBoundLength(column);
    if (bound == null || length == FileOptions.NO_BOUNDS) {
      return null;
    }
    return bound.type().getLayout() == Layout.BYTES
        ? BytesBounds.truncateBound(bound, length, isUpper)
        : bound;
  }

  private void finishRowGroup() {
    long start = content.getSize();
    List<WrittenChunk> written = new ArrayList<>();
    RowGroup rowGroup =
        new RowGroup()
            .setNum_rows(rowGroupRowCount)
            .setFile_offset(start)
            .setColumns(new ArrayList<>());
    long uncompressedBytes = 0;
    for (ChunkWriter chunk : chunks) {
      written.add(chunk.finishChunk(content));
      metadataBytes += chunk.getMetadataBytes();
      rowGroup.addToColumns(written.getLast().metadata());
      uncompressedBytes += written.getLast().metadata().getMeta_data().getTotal_uncompressed_size();
    }
    rowGroups.add(
        rowGroup
            .setTotal_byte_size(uncompressedBytes)
            .setTotal_compressed_size(content.getSize() - start));
    writtenChunks.add(written);
    chunks = List.of();
    rowGroupRowCount = 0;
  }

  private void writeOffsetIndex(WrittenChunk chunk) {
    byte[] index =
        Thrift.serializeStructure(output -> Util.writeOffsetIndex(chunk.offsetIndex(), output));
    chunk
        .metadata()
        .setOffset_index_offset(appendStructure(index))
        .setOffset_index_length(index.length);
  }

  /** Appends a checksum and {@code structure}, and returns the offset of the latter. */
  private long appendStructure(byte[] structure) {
    content.appendBytes(MetadataChecksums.createPrefix(ByteBuffer.wrap(structure)));
    return content.appendBytes(structure);
  }
}
