package io.lineal.format.export;

import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.FileOptions;
import io.lineal.core.table.DataFileName;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.PageSink;
import io.lineal.core.type.Field;
import io.lineal.format.output.FileRowLimit;
import io.lineal.format.output.PartitionSplitter;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.format.parquet.write.FileContent;
import io.lineal.format.parquet.write.FileSchema;
import io.lineal.format.parquet.write.PageCompressor;
import io.lineal.format.parquet.write.ParquetWriter;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one batch to the text files of an export. They are staged under the names of a
 * table's data files, which cleanup expects, and get their extension when they are published.
 */
public final class ExportFiles implements PageSink {
  private static final long MIN_FILE_BYTES = 16 << 20;

  private final Store store;
  private final TableTarget target;
  private final ExportFormat format;
  private final String uriPrefix;
  private final long maxFileBytes;
  private final FileRowLimit rowLimit;
  private final List<DataFile> storedFiles = new ArrayList<>();
  private final List<Field> columns;
  private final PartitionSplitter splitter;
  private final long maxOpenBytes;

  /** By partition, the least recently written first. */
  private final SequencedMap<List<Expression.Literal>, ExportedText> openFiles =
      new LinkedHashMap<>();

  private long openBytes;

  public ExportFiles(Store store, TableTarget target, String directoryUri, long memoryBytes) {
    this.store = store;
    this.target = target;
    this.format = Objects.requireNonNull(ExportFormat.findFormat(target.layout().newProperties()));
    this.uriPrefix = Uris.resolveUri(directoryUri, UUID.randomUUID() + "-");
    this.maxFileBytes = target.layout().fileOptions().targetFileBytes();
    this.rowLimit = new FileRowLimit(target.layout());
    this.maxOpenBytes = Math.max(memoryBytes, MIN_FILE_BYTES);
    this.columns = target.layout().listFileColumns();
    this.splitter = new PartitionSplitter(target.layout());
  }

  public static boolean isText(TableTarget target) {
    ExportFormat format = ExportFormat.findFormat(target.layout().newProperties());
    return format != null && format.format() != FileFormat.PARQUET;
  }

  /** Returns a file of any format that has only a schema or a header. */
  public static List<ByteBuffer> encodeEmptyFile(List<Field> schema, ExportFormat format) {
    if (format.format() != FileFormat.PARQUET) {
      return new ExportedText(schema, format).finishFile();
    }
    try (PageCompressor compressor =
        new PageCompressor(FileOptions.DEFAULT, new EncodingHistory())) {
      FileContent content =
          new ParquetWriter(new FileSchema(schema, Map.of()), compressor, MIN_FILE_BYTES)
              .finishFile();
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(content.getSize()));
      content.getBuffers().forEach(buffer -> bytes.put(buffer.duplicate()));
      content.releaseBuffers();
      return List.of(bytes.flip());
    }
  }

  @Override
  public void addPage(Page page, int @Nullable [] partitions) {
    if (page.rowCount() > 0) {
      splitter.splitPage(page, this::writeRows);
    }
  }

  @Override
  public boolean retainsPages() {
    return false;
  }

  /** Stores the buffered rows, and returns all files, those of one partition in row order. */
  public List<DataFile> finishFiles() {
    List.copyOf(openFiles.keySet()).forEach(this::storeFile);
    return storedFiles;
  }

  private void writeRows(List<Expression.Literal> partition, Page page) {
    rowLimit.splitPage(
        page,
        () -> openFiles.containsKey(partition) ? openFiles.get(partition).getRowCount() : 0,
        part -> appendRows(partition, part));
  }

  private void appendRows(List<Expression.Literal> partition, Page page) {
    ExportedText file = openFiles.get(partition);
    openBytes -= file == null ? 0 : file.getRetainedBytes();
    file = file == null ? new ExportedText(columns, format) : file;
    file.addPage(page);
    openFiles.putLast(partition, file);
    openBytes += file.getRetainedBytes();
    if (file.getByteCount() >= maxFileBytes || file.getRowCount() == rowLimit.maxRowCount()) {
      storeFile(partition);
    }
    while (openBytes > maxOpenBytes) {
      storeFile(openFiles.firstEntry().getKey());
    }
  }

  private void storeFile(List<Expression.Literal> partition) {
    ExportedText file = Objects.requireNonNull(openFiles.remove(partition));
    openBytes -= file.getRetainedBytes();
    List<ByteBuffer> content = file.finishFile();
    CRC32C crc = new CRC32C();
    content.forEach(block -> crc.update(block.duplicate()));
    int checksum = (int) crc.getValue();
    String uri =
        uriPrefix
            + storedFiles.size()
            + new DataFileName(DataFileName.computeTableTag(target), checksum).formatSuffix();
    StoreErrors.runRequest(uri, () -> store.putEquivalentObject(List.of(uri), content));
    storedFiles.add(
        new DataFile(uri, file.getByteCount(), file.getRowCount(), checksum, partition, List.of()));
  }
}
