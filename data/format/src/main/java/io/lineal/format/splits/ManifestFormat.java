package io.lineal.format.splits;

import com.github.luben.zstd.Zstd;
import io.lineal.core.Digests;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileList;
import io.lineal.core.file.SplitManifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The bytes of a split manifest: the version, the index, and then the blocks and delete groups.
 * Each part but the version is one Zstandard frame of Smile, which a ranged read can fetch alone.
 */
public final class ManifestFormat {
  /** A manifest that is not yet in the store. */
  public record EncodedManifest(SplitManifest manifest, List<ByteBuffer> content) {}

  /** The location of a part; {@code offset} counts from the end of the index. */
  record Part(long offset, int length, int crc32c) {}

  /** Finds the part of each block and delete group. */
  record Index(BlockOffsets offsets, List<Part> blocks, Map<Integer, Part> deleteGroups) {}

  private static final byte VERSION = 1;
  private static final int COMPRESSION_LEVEL = 1;

  private ManifestFormat() {}

  public static EncodedManifest encodeManifest(FileList files) {
    List<Integer> groupIds = List.copyOf(files.deleteGroups().keySet());
    List<Object> values = new ArrayList<>(files.blocks());
    groupIds.forEach(id -> values.add(files.deleteGroups().get(id)));
    List<ByteBuffer> content = new ArrayList<>();
    List<Part> parts = new ArrayList<>();
    long offset = 0;
    for (byte[] frame : values.parallelStream().map(ManifestFormat::encodeFrame).toList()) {
      parts.add(new Part(offset, frame.length, computeChecksum(frame)));
      content.add(ByteBuffer.wrap(frame));
      offset += frame.length;
    }
    int blockCount = files.blocks().size();
    Map<Integer, Part> groupParts = new TreeMap<>();
    groupIds.forEach(id -> groupParts.put(id, parts.get(blockCount + groupParts.size())));
    byte[] frame =
        encodeFrame(
            new Index(
                BlockOffsets.sumBlocks(files.blocks()), parts.subList(0, blockCount), groupParts));
    byte[] index = ByteBuffer.allocate(1 + frame.length).put(VERSION).put(frame).array();
    content.addFirst(ByteBuffer.wrap(index));
    return new EncodedManifest(
        new SplitManifest(
            Digests.computeDigest(index), index.length, files.fileCount(), files.byteCount()),
        content);
  }

  static Index decodeIndex(String uri, SplitManifest manifest, byte[] bytes) {
    if (!Digests.computeDigest(bytes).equals(manifest.digest())) {
      throw createDamageException(uri, "has an index with another SHA-256 than its name");
    }
    if (bytes[0] != VERSION) {
      throw createDamageException(
          uri, "has version %d, but this release reads version %d".formatted(bytes[0], VERSION));
    }
    return decodeFrame(Arrays.copyOfRange(bytes, 1, bytes.length), Index.class);
  }

  static <T> T decodePart(String uri, Part part, byte[] bytes, Class<T> type) {
    if (computeChecksum(bytes) != part.crc32c()) {
      throw createDamageException(
          uri, "fails the CRC32C at offset %d after its index".formatted(part.offset()));
    }
    return decodeFrame(bytes, type);
  }

  private static byte[] encodeFrame(Object value) {
    try {
      return Zstd.compress(Serialization.BINARY.writeValueAsBytes(value), COMPRESSION_LEVEL);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T decodeFrame(byte[] frame, Class<T> type) {
    try {
      return Serialization.BINARY.readValue(
          Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame))), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static LinealException createDamageException(String uri, String problem) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "The job's split manifest %s %s; submit the job again".formatted(uri, problem));
  }
}
