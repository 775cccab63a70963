package io.lineal.format;

import io.lineal.core.Heap;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.file.FileOptions;
import io.lineal.core.settings.WriteSettings.CompressionPreference;
import io.lineal.core.table.DataFileName;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.ExecutionId;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.type.Field;
import io.lineal.format.output.FileRowLimit;
import io.lineal.format.output.NullChecker;
import io.lineal.format.output.PageSlicer;
import io.lineal.format.output.PartitionSplitter;
import io.lineal.format.output.UploadQueue;
import io.lineal.format.output.UploadSchedule;
import io.lineal.format.parquet.write.EncodingHistory;
import io.lineal.format.parquet.write.FileContent;
import io.lineal.format.parquet.write.FileSchema;
import io.lineal.format.parquet.write.PageCompressor;
import io.lineal.format.parquet.write.ParquetWriter;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one batch to Parquet files. A file is built in memory and stored with one PUT,
 * so a killed writer leaves no partial upload. The files in memory may use the whole budget; past
 * it, one is stored early.
 */
public final class DataFileWriter implements PageSink, AutoCloseable {

  /** A smaller budget is exceeded, because it would give only tiny files. */
  private static final long MIN_BUFFER_BYTES = 16 << 20;

  private static final int HEAP_CHECK_FILE_COUNT = 256;
  private static final double EVICTED_SHARE = 1.0 / 32;

  private final long firstServerNumber;
  private final UploadSchedule schedule;
  private final UploadQueue uploads;
  private final FileSchema schema;
  private final PartitionSplitter splitter;
  private final String uriPrefix;
  private final IntFunction<String> suffixByChecksum;
  private final MemoryBudget budget;
  private final long bufferLimitBytes;
  private final PageCompressor compressor;
  private final FileOptions options;
  private final boolean favorsCompression;
  private final FileRowLimit rowLimit;
  private final NullChecker nullChecker;
  private final Map<List<Expression.Literal>, ParquetWriter> openFiles = new LinkedHashMap<>();
  private final Set<List<Expression.Literal>> slicePartitions = new HashSet<>();
  private Set<List<Expression.Literal>> previousSlicePartitions = Set.of();
  private final List<CompletableFuture<DataFile>> storedFiles = new ArrayList<>();
  private long openFileBytes;

  private DataFileWriter(
      Store store,
      String tableName,
      TableLayout layout,
      IntFunction<String> suffixByChecksum,
      String directoryUri,
      ExecutionId execution,
      MemoryBudget budget,
      EncodingHistory history,
      UploadSchedule schedule,
      CompressionPreference preference) {
    // Sequences are times with a stride of 1,000, which many server counts share a factor with.
    this.firstServerNumber = new SplittableRandom(execution.sequence()).nextInt(Integer.MAX_VALUE);
    // A table that imports an exported file would prefer the staging table's ids to the names.
    boolean isExport =
        layout.newProperties().keySet().stream().anyMatch(ExportFormat::isFormatProperty);
    // The query sets the number of an export's files.
    this.schedule = isExport ? UploadSchedule.UNLIMITED : schedule;
    this.uploads = new UploadQueue(store, budget, this.schedule);
    this.schema = new FileSchema(layout.listFileColumns(), isExport ? Map.of() : layout.fieldIds());
    this.splitter = new PartitionSplitter(layout);
    this.nullChecker = new NullChecker(tableName, layout);
    this.suffixByChecksum = suffixByChecksum;
    this.options = layout.fileOptions();
    this.favorsCompression =
        layout.partitionFields().isEmpty()
            && (preference == CompressionPreference.AUTO
                ? Uris.isRemote(directoryUri)
                : preference == CompressionPreference.ALWAYS);
    this.rowLimit = new FileRowLimit(layout);
    this.compressor = new PageCompressor(options, history, favorsCompression);
    // A restored or copied job log repeats execution ids, and must not overwrite committed files.
    String token = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    this.uriPrefix = Uris.resolveUri(directoryUri, execution + "-" + token);
    this.budget = budget;
    this.bufferLimitBytes = Math.max(budget.getLimitBytes(), MIN_BUFFER_BYTES);
  }

  /**
   * Creates a writer of files whose URIs start with {@code directoryUri/EXECUTION-}. It uses {@code
   * history} until {@link #startUploads}.
   *
   * @param shardedSchedule applies if the bucket is sharded, unless the job compacts files
   */
  public static DataFileWriter createForTable(
      Store store,
      TableTarget target,
      String directoryUri,
      ExecutionId execution,
      MemoryBudget budget,
      EncodingHistory history,
      UploadSchedule shardedSchedule,
      CompressionPreference preference) {
    return new DataFileWriter(
        store,
        target.name(),
        target.layout(),
        checksum -> new DataFileName(DataFileName.computeTableTag(target), checksum).formatSuffix(),
        directoryUri,
        execution,
        budget,
        history,
        store.locateObject(directoryUri).getServerCount() > 1
                && target.mode() != TableTarget.WriteMode.COMPACT
            ? shardedSchedule
            : UploadSchedule.UNLIMITED,
        preference);
  }

  /** Creates a writer of files that {@link ResultFiles} reads. */
  public static DataFileWriter createForResult(
      Store store,
      List<Field> fields,
      String directoryUri,
      ExecutionId execution,
      MemoryBudget budget) {
    return new DataFileWriter(
        store,
        "result",
        new TableLayout(ResultFiles.renameByPosition(fields), Map.of(), List.of()),
        _ -> ".parquet",
        directoryUri,
        execution,
        budget,
        new EncodingHistory(),
        UploadSchedule.UNLIMITED,
        CompressionPreference.NEVER);
  }

  @Override
  public void addPage(Page page, int @Nullable [] partitions) {
    nullChecker.checkPage(page);
    PageSlicer.slicePage(page, options, this::writeSlice);
  }

  @Override
  public boolean retainsPages() {
    return false;
  }

  @Override
  public boolean favorsCompression() {
    return favorsCompression;
  }

  @Override
  public boolean hasIdleStore() {
    return schedule.isWaitingForFirstFile();
  }

  /** Starts to store the buffered rows, and returns the bytes that uploads hold until they end. */
  public long startUploads() {
    List.copyOf(openFiles.keySet()).forEach(this::storeFile);
    return budget.getReservedBytes();
  }

  /**
   * Stores the buffered rows and returns all files, those of one partition in row order. No file is
   * empty.
   */
  public List<DataFile> finish() {
    startUploads();
    uploads.awaitUploads(0);
    close();
    return storedFiles.stream().map(CompletableFuture::join).toList();
  }

  /** Releases memory. Stored files are left to the job's cleanup. */
  @Override
  public void close() {
    openFiles.clear();
    compressor.close();
    uploads.close();
    adjustReservation(-openFileBytes);
  }

  private void writeSlice(Page slice) {
    previousSlicePartitions = new HashSet<>(slicePartitions);
    slicePartitions.clear();
    splitter.splitPage(slice, this::writeRows);
  }

  private void writeRows(List<Expression.Literal> partition, Page page) {
    rowLimit.splitPage(
        page,
        () -> openFiles.containsKey(partition) ? openFiles.get(partition).getRowCount() : 0,
        part -> appendRows(partition, part));
  }

  private void appendRows(List<Expression.Literal> partition, Page page) {
    slicePartitions.add(partition);
    long previousBytes =
        openFiles.containsKey(partition) ? openFiles.get(partition).getRetainedBytes() : 0;
    ParquetWriter writer =
        openFiles.computeIfAbsent(
            partition, _ -> new ParquetWriter(schema, compressor, bufferLimitBytes));
    writer.addPage(page);
    adjustReservation(writer.getRetainedBytes() - previousBytes);
    if (writer.getFileBytes() >= Math.min(options.targetFileBytes(), schedule.getMaxFileBytes())
        || writer.getRowCount() == rowLimit.maxRowCount()) {
      storeFile(partition);
    }

    if (openFileBytes > bufferLimitBytes) {
      evictFiles();
    }
    uploads.awaitUploads(bufferLimitBytes - openFileBytes);
  }

  /**
   * Stores partitions without recent rows first, which sorted input has finished, and then the
   * largest files. One call frees a fixed share of the budget, which amortizes its sort of all open
   * files.
   */
  private void evictFiles() {
    record Candidate(List<Expression.Literal> partition, boolean isActive, long byteCount) {}
    List<Candidate> candidates = new ArrayList<>();
    openFiles.forEach(
        (partition, writer) ->
            candidates.add(
                new Candidate(
                    partition,
                    slicePartitions.contains(partition)
                        || previousSlicePartitions.contains(partition),
                    writer.getRetainedBytes())));
    candidates.sort(
        Comparator.comparing(Candidate::isActive)
            .thenComparingLong(candidate -> -candidate.byteCount()));
    for (int i = 0; openFileBytes > (1 - EVICTED_SHARE) * bufferLimitBytes; i++) {
      storeFile(candidates.get(i).partition());
    }
  }

  private void storeFile(List<Expression.Literal> partition) {
    ParquetWriter writer = Objects.requireNonNull(openFiles.remove(partition));
    adjustReservation(-writer.getRetainedBytes());
    // The budget does not cover the metrics, which stay until the batch ends.
    if ((storedFiles.size() + 1) % HEAP_CHECK_FILE_COUNT == 0
        && !Heap.hasAvailableBytes(Heap.LARGE_BYTES)) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "The heap is full after one batch has written %d files. Use fewer table partitions or a larger heap"
              .formatted(storedFiles.size()));
    }
    FileContent content = writer.finishFile();
    UploadQueue.FileName name =
        new UploadQueue.FileName(
            uriPrefix + "-" + storedFiles.size(),
            suffixByChecksum.apply(content.getChecksum()),
            firstServerNumber + storedFiles.size());
    long size = content.getSize();
    long rowCount = writer.getRowCount();
    int checksum = content.getChecksum();
    List<DataFile.ColumnMetrics> metrics = writer.getMetrics();
    storedFiles.add(
        uploads
            .startUpload(name, content)
            .thenApply(uri -> new DataFile(uri, size, rowCount, checksum, partition, metrics)));
  }

  private void adjustReservation(long byteCount) {
    openFileBytes += byteCount;
    budget.forceReserve(Math.max(byteCount, 0));
    budget.release(Math.max(-byteCount, 0));
  }
}
