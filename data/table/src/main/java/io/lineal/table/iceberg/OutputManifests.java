package io.lineal.table.iceberg;

import io.lineal.core.table.OutputManifest;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.BinPacking;
import org.jspecify.annotations.Nullable;

/** Reads and concatenates a job's manifests in bounded memory; see journal/output-manifests.md. */
public final class OutputManifests {
  /** Iceberg's default for {@code commit.manifest.target-size-bytes}. */
  private static final long TARGET_BYTES = 8 << 20;

  private static final int CONCURRENT_MANIFEST_COUNT = 4;
  private static final int CONCURRENT_PART_COUNT = 64;
  private static final List<String> COLUMNS =
      List.of("file_path", "file_size_in_bytes", "partition");

  private OutputManifests() {}

  /**
   * Returns manifests of about the target size with the same entries in the same order. All are in
   * {@code directoryUri} and have {@code spec} in their headers.
   *
   * @param prefetched returns the verified content of a manifest, or null to read it from the store
   * @throws ObjectChangedException if a manifest is missing or damaged
   */
  public static List<OutputManifest> concatenateManifests(
      Store store,
      List<OutputManifest> manifests,
      PartitionSpec spec,
      String directoryUri,
      Function<OutputManifest, byte @Nullable []> prefetched) {
    return rewriteGroups(store, groupBySize(manifests), spec, directoryUri, prefetched);
  }

  /** Copies the manifests whose header has another id or other field ids than {@code spec}. */
  public static List<OutputManifest> applySpec(
      Store store, List<OutputManifest> manifests, PartitionSpec spec, String directoryUri) {
    return rewriteGroups(
        store, manifests.stream().map(List::of).toList(), spec, directoryUri, _ -> null);
  }

  /**
   * Maps the files, in order and without their metrics. The stream is lazy.
   *
   * @param mapper must not keep its argument, which is reused
   * @throws ObjectChangedException if a manifest is missing or damaged
   */
  public static <T> Stream<T> mapFiles(
      Store store, List<OutputManifest> manifests, Function<DataFile, T> mapper) {
    return manifests.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_MANIFEST_COUNT,
                manifest ->
                    IcebergErrors.translateErrors(
                        manifest.uri(), () -> readFiles(store, manifest, mapper))))
        .flatMap(List::stream);
  }

  /** Throws {@link ObjectChangedException} if a manifest is missing or damaged. */
  public static void verifyManifests(Store store, List<OutputManifest> manifests) {
    manifests.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_MANIFEST_COUNT, manifest -> readContent(store, manifest)))
        .forEach(_ -> {});
  }

  private static List<List<OutputManifest>> groupBySize(List<OutputManifest> manifests) {
    return new BinPacking.ListPacker<OutputManifest>(TARGET_BYTES, 1, false)
        .pack(manifests, OutputManifest::length);
  }

  private static List<OutputManifest> rewriteGroups(
      Store store,
      List<List<OutputManifest>> groups,
      PartitionSpec spec,
      String directoryUri,
      Function<OutputManifest, byte @Nullable []> prefetched) {
    int specChecksum = ManifestEncoder.computeSpecChecksum(spec);
    Function<List<OutputManifest>, OutputManifest> rewrite =
        parts ->
            parts.size() == 1
                    && parts.getFirst().specChecksum() == specChecksum
                    && parts.getFirst().uri().startsWith(directoryUri + "/")
                ? parts.getFirst()
                : new ManifestEncoder(store, spec, directoryUri, parts.getFirst().snapshotId())
                    .writeConcatenation(parts, readContents(store, parts, prefetched));
    return groups.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_MANIFEST_COUNT, rewrite))
        .toList();
  }

  private static List<byte[]> readContents(
      Store store,
      List<OutputManifest> manifests,
      Function<OutputManifest, byte @Nullable []> prefetched) {
    return manifests.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_PART_COUNT,
                manifest ->
                    Objects.requireNonNullElseGet(
                        prefetched.apply(manifest), () -> readContent(store, manifest))))
        .toList();
  }

  static byte[] readContent(Store store, OutputManifest manifest) {
    byte[] content =
        StoreErrors.<byte @Nullable []>fetchResult(
            manifest.uri(), () -> store.readObject(manifest.uri()));
    if (content == null || StagedManifest.computeChecksum(content) != manifest.checksum()) {
      throw new ObjectChangedException(
          "its staged file %s of %d bytes is missing or changed"
              .formatted(manifest.uri(), manifest.length()));
    }
    return content;
  }

  private static <T> List<T> readFiles(
      Store store, OutputManifest manifest, Function<DataFile, T> mapper) throws IOException {
    FileIO io =
        new SingleFileIO(new InMemoryInputFile(manifest.uri(), readContent(store, manifest)));
    List<T> results = new ArrayList<>();
    // Without a table's specs, Iceberg takes the one in the header.
    try (ManifestReader<DataFile> reader =
        ManifestFiles.read(new StagedManifest(manifest, manifest.uri(), 0), io, null)) {
      reader.select(COLUMNS).forEach(file -> results.add(mapper.apply(file)));
    }
    return results;
  }

  private record SingleFileIO(InputFile file) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return file;
    }

    @Override
    public OutputFile newOutputFile(String location) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFile(String location) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, String> properties() {
      return Map.of();
    }
  }
}
