package io.lineal.shuffle.format;

import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.codec.Frames;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.message.BatchId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The root of a segment's index, which lists the {@link IndexBlock}s of all runs. The file is a
 * sequence of frames: a fixed-size locator of the tail; the pages of each run, with blocks between
 * some runs; and the tail. The tail has the remaining blocks and the root, which also names the
 * batch that wrote the file.
 */
public final class SegmentIndex {
  public static final int LOCATOR_BYTES =
      Frames.HEADER_BYTES + Long.BYTES + 2 * Integer.BYTES + Frames.TRAILER_BYTES;

  /** The run and the partitions of a block, and the location of its frame. */
  public record BlockEntry(
      int run, long firstPartition, long lastPartition, long offset, int length) {
    public BlockEntry addOffset(long baseOffset) {
      return new BlockEntry(run, firstPartition, lastPartition, baseOffset + offset, length);
    }
  }

  private record Locator(long tailOffset, int blockBytes, int rootBytes, boolean isVersion5) {}

  private final long tailOffset;
  private final byte[] tail;
  private final int columnCount;

  // The fields of each BlockEntry.
  private final long[] runs;
  private final long[] firstPartitions;
  private final long[] lastPartitions;
  private final long[] offsets;
  private final long[] lengths;

  private SegmentIndex(long tailOffset, byte[] tail, ByteReader root) {
    this.tailOffset = tailOffset;
    this.tail = tail;
    columnCount = root.readVarInt();
    int blockCount = root.readVarInt();
    runs = PackedLongReader.readAll(root, blockCount);
    firstPartitions = PackedLongReader.readAll(root, blockCount);
    lastPartitions = PackedLongReader.readAll(root, blockCount);
    offsets = PackedLongReader.readAll(root, blockCount);
    lengths = PackedLongReader.readAll(root, blockCount);
  }

  /**
   * Reads the tail with two reads.
   *
   * @throws CorruptFrameException if the copy is damaged or belongs to another batch (invariant 4)
   */
  static SegmentIndex readIndex(SegmentBytes source, BatchId expectedId) throws IOException {
    Locator locator = readLocator(source);
    byte[] tail =
        readBytes(source, locator.tailOffset(), locator.blockBytes() + locator.rootBytes());
    // The tail is cached, and a damaged block in it would outlast the repair of the copy.
    for (int offset = 0; offset < locator.blockBytes(); ) {
      Frames.verifyFrame(tail, offset, locator.blockBytes() - offset);
      offset += Frames.getFrameLength(tail, offset, locator.blockBytes() - offset);
    }
    ByteReader root = openRoot(tail, locator.blockBytes(), expectedId);
    if (locator.isVersion5()) {
      ByteWriter converted = new ByteWriter();
      int rootOffset =
          Version5Index.convertToTail(root, expectedId, locator.tailOffset(), converted);
      tail = converted.toByteArray();
      root = openRoot(tail, rootOffset, expectedId);
    }
    return new SegmentIndex(locator.tailOffset(), tail, root);
  }

  /** Returns a reader of the tail's last frame, after the batch's name. */
  private static ByteReader openRoot(byte[] tail, int offset, BatchId expectedId) {
    ByteReader root = Frames.verifyFrame(tail, offset, tail.length - offset);
    String actualId = new String(root.readBytes(root.readVarInt()), StandardCharsets.UTF_8);
    if (!actualId.equals(formatId(expectedId))) {
      throw new CorruptFrameException(
          "File holds segment " + actualId + ", expected " + formatId(expectedId));
    }
    return root;
  }

  /** Returns the size of a segment. */
  public static long readByteCount(SegmentBytes source) throws IOException {
    Locator locator = readLocator(source);
    return locator.tailOffset() + locator.blockBytes() + locator.rootBytes();
  }

  /** Returns a name that is unique to the segment, for files and error messages. */
  public static String formatId(BatchId id) {
    return String.join(
        "-",
        id.stage().jobId(),
        "stage",
        Integer.toString(id.stage().stageId()),
        "execution",
        id.executionId().toString());
  }

  public static byte[] encodeLocator(long tailOffset, int blockBytes, int rootBytes) {
    ByteWriter output = new ByteWriter();
    int frameOffset = Frames.beginFrame(output);
    output.writeInt((int) tailOffset);
    output.writeInt((int) (tailOffset >>> Integer.SIZE));
    output.writeInt(blockBytes);
    output.writeInt(rootBytes);
    Frames.endFrame(output, frameOffset);
    return output.toByteArray();
  }

  /** {@code entries} are in the order of their runs, and of their pages within a run. */
  public static void writeRoot(
      BatchId id, int columnCount, List<BlockEntry> entries, ByteWriter output) {
    int frameOffset = Frames.beginFrame(output);
    byte[] name = formatId(id).getBytes(StandardCharsets.UTF_8);
    output.writeVarLong(name.length);
    output.writeBytes(name, 0, name.length);
    output.writeVarLong(columnCount);
    output.writeVarLong(entries.size());
    long[][] fields = new long[5][entries.size()];
    for (int block = 0; block < entries.size(); block++) {
      BlockEntry entry = entries.get(block);
      fields[0][block] = entry.run();
      fields[1][block] = entry.firstPartition();
      fields[2][block] = entry.lastPartition();
      fields[3][block] = entry.offset();
      fields[4][block] = entry.length();
    }
    for (long[] values : fields) {
      PackedLongWriter.writeLongs(values, 0, values.length, output);
    }
    Frames.endFrame(output, frameOffset);
  }

  int getColumnCount() {
    return columnCount;
  }

  int getBlockCount() {
    return runs.length;
  }

  long getRetainedBytes() {
    return tail.length + 5L * Long.BYTES * runs.length;
  }

  /** Returns the end of the blocks of the run that has {@code block}. */
  int findRunEnd(int block) {
    return IndexBlock.findLowerBound(runs, block, runs.length, runs[block] + 1);
  }

  /** Returns the first block of a run that can hold {@code partition} or a later one. */
  int findStartBlock(int runStart, int runEnd, int partition) {
    return IndexBlock.findLowerBound(lastPartitions, runStart, runEnd, partition);
  }

  /** Returns the end of a run's blocks that hold a partition below {@code partition}. */
  int findEndBlock(int runStart, int runEnd, int partition) {
    return IndexBlock.findLowerBound(firstPartitions, runStart, runEnd, partition);
  }

  /** Reads from {@code source} only if the block is outside the tail. */
  IndexBlock readBlock(SegmentBytes source, int block) throws IOException {
    long offset = offsets[block];
    int length = (int) lengths[block];
    return IndexBlock.readBlock(
        offset >= tailOffset
            ? Frames.verifyFrame(tail, (int) (offset - tailOffset), length)
            : Frames.verifyFrame(readBytes(source, offset, length), 0, length));
  }

  private static Locator readLocator(SegmentBytes source) throws IOException {
    byte[] frame = readBytes(source, 0, LOCATOR_BYTES);
    ByteReader input = Frames.verifyFrame(frame, 0, LOCATOR_BYTES);
    long tailOffset = LittleEndian.getLong(frame, input.skipBytes(Long.BYTES));
    return Frames.getFrameLength(frame, 0, LOCATOR_BYTES) == Version5Index.LOCATOR_BYTES
        ? new Locator(tailOffset, 0, input.readInt(), true)
        : new Locator(tailOffset, input.readInt(), input.readInt(), false);
  }

  private static byte[] readBytes(SegmentBytes source, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    source.readBytes(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }
}
