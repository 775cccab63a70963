package io.lineal.format.text;

import io.lineal.core.column.Page;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ReadOptions;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads byte ranges of a CSV or JSON file. */
public final class TextReader implements FileReader {
  private final FileRequest request;
  private final TextInput input;
  private final RecordSource records;
  private final IntFunction<Page> pageBuilder;
  private final boolean isSplit;
  private final long dataOffset;
  private boolean isFinished;

  /** Creates a reader; {@code pageBuilder} converts the given number of records just read. */
  public TextReader(
      FileRequest request, TextInput input, RecordSource records, IntFunction<Page> pageBuilder) {
    this.request = request;
    this.input = input;
    this.records = records;
    this.pageBuilder = pageBuilder;
    dataOffset = input.getOffset();
    isSplit =
        records.isSplittable() && new ReadOptions(request.scan().options()).getFlag("split", true);
  }

  @Override
  public @Nullable Page readPage(long startOffset, long endOffset) {
    int recordCount =
        isSplit ? readSplit(startOffset, endOffset) : readWhole(startOffset, endOffset);
    return recordCount == 0 ? null : pageBuilder.apply(recordCount);
  }

  @Override
  public long[] getRowPositions(int rowCount) {
    return input.getRecordOffsets(rowCount);
  }

  /** Returns the lines of the last page's malformed rows, by row. */
  Map<Integer, String> getMalformedRows() {
    return input.getMalformedRecords();
  }

  @Override
  public void verifyBatchEnd() {
    if (isSplit && !records.isSeekExact()) {
      readSplit(request.endOffset(), request.endOffset());
    }
  }

  @Override
  public void close() {
    input.close();
  }

  /** The range with the file's middle byte reads all of it. */
  private int readWhole(long startOffset, long endOffset) {
    long middle = request.file().getSize() / 2;
    input.setReadAheadEnd(request.file().getSize());
    return startOffset <= middle && middle < endOffset ? records.readRecords(Long.MAX_VALUE) : 0;
  }

  private int readSplit(long startOffset, long endOffset) {
    if (isFinished) {
      return 0;
    }
    // Only the batch's own start is verified, so a guessing source must parse the rows that it
    // skips.
    long seekOffset = records.isSeekExact() ? startOffset : request.startOffset();
    if (input.getOffset() < seekOffset) {
      input.setReadAheadEnd(0);
      records.seekRecord(seekOffset);
    }
    input.setReadAheadEnd(request.endOffset());
    boolean hasSkippedRecords = input.getOffset() < startOffset;
    while (hasSkippedRecords) {
      hasSkippedRecords = records.readRecords(startOffset) > 0;
    }
    int recordCount = records.readRecords(endOffset);
    boolean isBatchBoundary =
        endOffset == request.endOffset()
            && endOffset > dataOffset
            && endOffset < request.file().getSize();
    if (recordCount == 0 && isBatchBoundary) {
      isFinished = true;
      checkNextBatchStart(endOffset);
    }
    return recordCount;
  }

  /**
   * The next batch infers its first record from the nearby text, while this one has parsed up to
   * it. If they agree at every boundary, no row is lost or repeated.
   */
  private void checkNextBatchStart(long endOffset) {
    long parsedOffset = input.getOffset();
    records.seekRecord(endOffset);
    if (input.getOffset() != parsedOffset) {
      throw input.createError(
          input.getPosition(),
          "the file cannot be split here, because the lines of a quoted value look like rows. Set the option split=false");
    }
  }
}
