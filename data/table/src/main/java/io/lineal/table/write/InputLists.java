package io.lineal.table.write;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SplitManifest;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.format.splits.SplitReader;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a commit needs of the job's split manifests, beside the table: the plain files for the
 * consistency record, and the keys of the files that it may remove. Any process can then finish the
 * commit without the job's state. A list is JSON Lines in Zstandard, with a checksum.
 */
public final class InputLists {
  /** One line; {@code fileKey} is the file's {@link RowAddresses#FILE_KEY}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Entry(String uri, long size, @Nullable String version, @Nullable Long fileKey) {
    static Entry convertFile(InputFile file) {
      Expression.Literal key = file.partitionValues().get(RowAddresses.FILE_KEY.name());
      return new Entry(
          file.uri(), file.size(), file.version(), key == null ? null : Long.valueOf(key.value()));
    }
  }

  private InputLists() {}

  /** Writes the lists that a commit to {@code target} needs, unless they exist. */
  public static void exportLists(
      Store store, String rootUri, String jobId, TableTarget target, List<TableScan> scans) {
    Set<String> uris = new HashSet<>();
    for (TableScan scan : scans) {
      if (scan.splits() instanceof SplitManifest manifest
          && (scan.snapshotId() == null || scan.isCompaction() || hasFileKeys(scan, target))) {
        String uri = getListUri(target, jobId, manifest);
        if (uris.add(uri) && store.findObject(uri) == null) {
          SplitReader reader = new SplitReader(store, JobLayout.getSplitDirectory(rootUri, jobId));
          store.putObject(uri, List.of(encodeList(reader.streamFiles(manifest))));
        }
      }
    }
  }

  static String getListUri(TableTarget target, String jobId, SplitManifest manifest) {
    return Uris.resolveUri(
        JobLayout.getMetadataDirectory(target, jobId),
        "inputs-" + manifest.digest() + ".jsonl.zst");
  }

  /**
   * Returns the URIs of the files of {@code target} to which {@code scans} gave {@code fileKeys}.
   */
  static Set<String> resolveFileKeys(
      Store store, String jobId, TableTarget target, List<TableScan> scans, Set<Long> fileKeys) {
    Set<Long> missingKeys = new HashSet<>(fileKeys);
    Set<String> uris = new HashSet<>();
    Consumer<Entry> collector =
        entry -> {
          if (missingKeys.remove(entry.fileKey())) {
            uris.add(entry.uri());
          }
        };
    for (TableScan scan : scans) {
      if (hasFileKeys(scan, target) && !missingKeys.isEmpty()) {
        readEntries(store, jobId, target, scan, collector);
      }
    }
    if (!missingKeys.isEmpty()) {
      throw new IllegalStateException(
          "No scan of %s has the file keys %s".formatted(target.name(), missingKeys));
    }
    return uris;
  }

  static Set<String> listUris(Store store, String jobId, TableTarget target, TableScan scan) {
    Set<String> uris = new HashSet<>();
    readEntries(store, jobId, target, scan, entry -> uris.add(entry.uri()));
    return uris;
  }

  private static void readEntries(
      Store store, String jobId, TableTarget target, TableScan scan, Consumer<Entry> consumer) {
    switch (scan.splits()) {
      case FileList files -> files.streamFiles().map(Entry::convertFile).forEach(consumer);
      case SplitManifest manifest -> readList(store, getListUri(target, jobId, manifest), consumer);
    }
  }

  private static boolean hasFileKeys(TableScan scan, TableTarget target) {
    return scan.tableName().equalsIgnoreCase(target.name())
        && scan.schema().contains(RowAddresses.FILE_KEY);
  }

  private static ByteBuffer encodeList(Stream<InputFile> files) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (SequenceWriter writer =
        Serialization.JSON
            .writerFor(Entry.class)
            .withRootValueSeparator("\n")
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValues(new ZstdOutputStream(bytes, 1).setChecksum(true))) {
      files.forEachOrdered(file -> writeEntry(writer, Entry.convertFile(file)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  private static void writeEntry(SequenceWriter writer, Entry entry) {
    try {
      writer.write(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void readList(Store store, String uri, Consumer<Entry> consumer) {
    byte[] content = store.readObject(uri);
    if (content == null) {
      throw ObjectChangedException.createForMissingObject(uri);
    }
    try (MappingIterator<Entry> entries =
        Serialization.JSON
            .readerFor(Entry.class)
            .readValues(new ZstdInputStream(new ByteArrayInputStream(content)))) {
      while (entries.hasNextValue()) {
        consumer.accept(entries.nextValue());
      }
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.CORRUPT_INPUT,
          "The list of input files %s is damaged: %s".formatted(uri, e),
          e);
    }
  }
}
