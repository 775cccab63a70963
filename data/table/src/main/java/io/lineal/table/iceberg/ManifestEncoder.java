package io.lineal.table.iceberg;

import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.OutputManifest.PartitionSummary;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/** Writes the manifests of one snapshot and partition spec into a job's directory. */
public final class ManifestEncoder {
  /** Iceberg's default of level 9 is several times slower; see journal/commit-protocol.md. */
  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(TableProperties.AVRO_COMPRESSION, "gzip", TableProperties.AVRO_COMPRESSION_LEVEL, "1");

  private static final int FORMAT_VERSION = 2;

  private final Store store;
  private final PartitionSpec spec;
  private final String directoryUri;
  private final long snapshotId;

  public ManifestEncoder(Store store, PartitionSpec spec, String directoryUri, long snapshotId) {
    this.store = store;
    this.spec = spec;
    this.directoryUri = directoryUri;
    this.snapshotId = snapshotId;
  }

  /** Covers all that readers take from a manifest's header to decode its partition values. */
  static int computeSpecChecksum(PartitionSpec spec) {
    return StagedManifest.computeChecksum(
        (PartitionSpecParser.toJson(spec) + spec.partitionType()).getBytes(StandardCharsets.UTF_8));
  }

  /** {@code serverNumber} is the preferred server of a sharded bucket. */
  public OutputManifest writeEntries(Iterator<DataFile> files, int serverNumber) {
    InMemoryOutputFile output = createBuffer();
    ManifestWriter<DataFile> writer = openWriter(output);
    long fileBytes = 0;
    try (writer) {
      while (files.hasNext()) {
        DataFile file = files.next();
        writer.add(file);
        fileBytes += file.fileSizeInBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ManifestFile manifest = writer.toManifestFile();
    return storeManifest(
        output.toByteArray(),
        manifest.addedFilesCount(),
        manifest.addedRowsCount(),
        fileBytes,
        manifest.partitions().stream().map(PartitionSummaries::encodeSummary).toList(),
        serverNumber);
  }

  /** Writes one manifest with the entries of {@code parts}, whose bytes are {@code contents}. */
  OutputManifest writeConcatenation(List<OutputManifest> parts, List<byte[]> contents) {
    InMemoryOutputFile header = createBuffer();
    try {
      openWriter(header).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return storeManifest(
        AvroContainer.concatenateBlocks(directoryUri, header.toByteArray(), contents),
        parts.stream().mapToInt(OutputManifest::fileCount).sum(),
        parts.stream().mapToLong(OutputManifest::rowCount).sum(),
        parts.stream().mapToLong(OutputManifest::fileBytes).sum(),
        PartitionSummaries.mergeSummaries(spec, parts),
        ThreadLocalRandom.current().nextInt());
  }

  /** Iceberg selects the file format by the extension. */
  private static InMemoryOutputFile createBuffer() {
    return new InMemoryOutputFile("manifest.avro");
  }

  private ManifestWriter<DataFile> openWriter(InMemoryOutputFile output) {
    return ManifestFiles.write(FORMAT_VERSION, spec, output, snapshotId, WRITER_PROPERTIES);
  }

  private OutputManifest storeManifest(
      byte[] content,
      int fileCount,
      long rowCount,
      long fileBytes,
      List<PartitionSummary> partitions,
      int serverNumber) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String prefix =
        Uris.resolveUri(directoryUri, new UUID(random.nextLong(), random.nextLong()).toString());
    AvroContainer.embedChecksum(prefix, content);
    List<String> candidateUris =
        ObjectPlacement.listCandidateUris(store, serverNumber, prefix, "-m0.avro");
    String uri =
        StoreErrors.fetchResult(
            prefix,
            () -> store.putEquivalentObject(candidateUris, List.of(ByteBuffer.wrap(content))));
    return new OutputManifest(
        uri,
        snapshotId,
        content.length,
        StagedManifest.computeChecksum(content),
        computeSpecChecksum(spec),
        fileCount,
        rowCount,
        fileBytes,
        partitions);
  }
}
