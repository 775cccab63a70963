package io.lineal.format.splits;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.FileBlock;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SplitManifest;
import io.lineal.storage.RangeReader;
import io.lineal.storage.StoreErrors;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads the split manifests of one job, and caches their indexes and recent parts. Thread-safe. */
public final class SplitReader {
  private record PartKey(SplitManifest manifest, ManifestFormat.Part part) {}

  /** Counted as stored. Decoded, a block takes about three times as much. */
  private static final long MAX_CACHED_BYTES = 2 << 20;

  private final RangeReader store;
  private final String directoryUri;
  private final Cache<SplitManifest, ManifestFormat.Index> indexes =
      createCache(SplitManifest::indexLength);
  private final Cache<PartKey, Object> parts = createCache(key -> key.part().length());

  /** {@code directoryUri} is the job's {@link JobLayout#getSplitDirectory}. */
  public SplitReader(RangeReader store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
  }

  /** An oversized entry is kept too, because it would otherwise be fetched for each file. */
  private static <K, V> Cache<K, V> createCache(ToIntFunction<K> storedLength) {
    return Caffeine.newBuilder()
        .maximumWeight(MAX_CACHED_BYTES)
        .<K, V>weigher(
            (key, _) -> (int) Math.min(storedLength.applyAsInt(key), MAX_CACHED_BYTES / 4))
        .build();
  }

  public SplitCursor openCursor(SplitManifest manifest) {
    ManifestFormat.Index index = loadIndex(manifest);
    return new SplitCursor(
        index.offsets(),
        blockIndex -> loadPart(manifest, index.blocks().get(blockIndex), FileBlock.class),
        id ->
            loadPart(
                manifest, Objects.requireNonNull(index.deleteGroups().get(id)), DeleteGroup.class));
  }

  /** Reads all files, with one request for many blocks. */
  public Stream<InputFile> streamFiles(SplitManifest manifest) {
    return loadIndex(manifest).blocks().stream()
        .gather(Gatherers.windowFixed(1024))
        .flatMap(window -> readBlocks(manifest, window))
        .flatMap(block -> block.decodeFiles().stream());
  }

  private Stream<FileBlock> readBlocks(SplitManifest manifest, List<ManifestFormat.Part> window) {
    long start = window.getFirst().offset();
    int length = Math.toIntExact(window.getLast().offset() + window.getLast().length() - start);
    byte[] bytes = readBytes(manifest, manifest.indexLength() + start, length);
    return window.stream()
        .map(
            part -> {
              int offset = (int) (part.offset() - start);
              return ManifestFormat.decodePart(
                  manifest.resolveUri(directoryUri),
                  part,
                  Arrays.copyOfRange(bytes, offset, offset + part.length()),
                  FileBlock.class);
            });
  }

  private ManifestFormat.Index loadIndex(SplitManifest manifest) {
    return indexes.get(
        manifest,
        _ ->
            ManifestFormat.decodeIndex(
                manifest.resolveUri(directoryUri),
                manifest,
                readBytes(manifest, 0, manifest.indexLength())));
  }

  private <T> T loadPart(SplitManifest manifest, ManifestFormat.Part part, Class<T> type) {
    return type.cast(
        parts.get(
            new PartKey(manifest, part),
            _ ->
                ManifestFormat.decodePart(
                    manifest.resolveUri(directoryUri),
                    part,
                    readBytes(manifest, manifest.indexLength() + part.offset(), part.length()),
                    type)));
  }

  private byte[] readBytes(SplitManifest manifest, long offset, int length) {
    String uri = manifest.resolveUri(directoryUri);
    ByteBuffer bytes = ByteBuffer.allocate(length);
    StoreErrors.runRequest(uri, () -> store.readRange(uri, null, offset, bytes));
    return bytes.array();
  }
}
