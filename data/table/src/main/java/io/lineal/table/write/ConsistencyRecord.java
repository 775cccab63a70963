package io.lineal.table.write;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.Digests;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.FileList;
import io.lineal.core.file.SplitManifest;
import io.lineal.core.table.DataFileName;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.OutputManifests;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one commit was computed from and what it added. It is too large for the snapshot summary,
 * which holds its totals, its URI and its SHA-256.
 *
 * @param stageAttemptIds the STAGE_ATTEMPT_ID of each nondeterministic ancestor, by stage id
 * @param files empty since format version 3, which has {@code output} instead
 * @param metadataUris the snapshot's manifest list, and those of its manifests that the job wrote
 * @param publication null in format version 1, whose records have no copy
 */
public record ConsistencyRecord(
    int formatVersion,
    String jobId,
    long snapshotId,
    long rowCount,
    Map<Integer, Long> stageAttemptIds,
    List<PinnedInput> inputs,
    List<OutputFile> files,
    @Nullable Output output,
    List<String> metadataUris,
    @Nullable Publication publication) {
  /**
   * Identifies the commit without the job's log.
   *
   * @param copyUri see {@link RecordCopies}
   * @param warehouse in which the name of the table that the commit creates was resolved
   */
  public record Publication(
      String tableUuid, long sequenceNumber, String copyUri, @Nullable String warehouse) {}

  /**
   * An Iceberg snapshot, or else the plain files that the job read.
   *
   * @param fileList replaces {@code files} for a scan that had a split manifest
   */
  public record PinnedInput(
      String table,
      String location,
      @Nullable Long snapshotId,
      List<PinnedFile> files,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable PinnedList fileList) {}

  /** One of the {@link InputLists}, and the totals of the files that it names. */
  public record PinnedList(String uri, int fileCount, long byteCount) {}

  public record PinnedFile(String uri, long size, @Nullable String version) {}

  /** A data file; {@code crc32c} has 8 hexadecimal digits. */
  public record OutputFile(String uri, long size, long rowCount, String crc32c) {}

  /**
   * The added files. They are in {@code dataDirectory}, and each has a {@link DataFileName} with
   * {@code tableTag}, which identifies it after the manifests were rewritten and have expired.
   *
   * @param nameHashes of the files' names, if the files are outside the table's directory and so
   *     stay when the manifests move with it; otherwise null
   */
  public record Output(
      String dataDirectory,
      String tableTag,
      List<OutputManifest> manifests,
      @Nullable Set<Integer> nameHashes) {
    public static Output create(
        Store store, CommitRequest request, List<OutputManifest> manifests) {
      TableTarget target = request.target();
      return new Output(
          JobLayout.getDataDirectory(target, request.jobId()),
          DataFileName.computeTableTag(target),
          manifests,
          JobLayout.hasExternalData(target)
              ? StagedFiles.readManifests(
                  target,
                  () ->
                      OutputManifests.mapFiles(store, manifests, file -> hashName(file.location()))
                          .collect(Collectors.toSet()))
              : null);
    }

    /** Returns whether the commit may have added the file, without reading a manifest. */
    public boolean mayContain(String uri) {
      return uri.endsWith(".parquet") && (nameHashes == null || nameHashes.contains(hashName(uri)));
    }

    private static int hashName(String uri) {
      return Uris.getFileName(uri).hashCode();
    }
  }

  public static final String ROW_COUNT_PROPERTY = "lineal.row-count";
  public static final String URI_PROPERTY = "lineal.record-uri";
  public static final String COPY_URI_PROPERTY = "lineal.record-copy-uri";
  public static final String DIGEST_PROPERTY = "lineal.record-sha256";

  private static final int FORMAT_VERSION = 3;
  private static final Pattern FILE_NAME = Pattern.compile("consistency-\\d+\\.json");

  static ConsistencyRecord create(
      CommitRequest request,
      long snapshotId,
      Output output,
      List<String> metadataUris,
      Publication publication) {
    return new ConsistencyRecord(
        FORMAT_VERSION,
        request.jobId(),
        snapshotId,
        output.manifests().stream().mapToLong(OutputManifest::rowCount).sum(),
        new TreeMap<>(request.stageAttemptIds()),
        request.inputs().stream()
            .map(scan -> convertScan(request.target(), request.jobId(), scan))
            .distinct()
            .toList(),
        List.of(),
        output,
        metadataUris,
        publication);
  }

  static String formatUri(String metadataDirectory, long recordId) {
    return Uris.resolveUri(metadataDirectory, "consistency-" + recordId + ".json");
  }

  public static boolean isRecordUri(String uri) {
    return FILE_NAME.matcher(Uris.getFileName(uri)).matches();
  }

  public static ConsistencyRecord decodeRecord(String uri, byte[] content) {
    JsonNode json = IcebergErrors.translateErrors(uri, () -> Serialization.JSON.readTree(content));
    int formatVersion =
        IcebergErrors.translateErrors(uri, () -> json.required("format_version").asInt());
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s has format version %d, but this release reads versions 1 to %d"
              .formatted(uri, formatVersion, FORMAT_VERSION));
    }
    return IcebergErrors.translateErrors(
        uri, () -> Serialization.JSON.treeToValue(json, ConsistencyRecord.class));
  }

  /** Returns the job's metadata files that the snapshot names, and the URIs of {@code files}. */
  public List<String> listUris() {
    return Stream.of(
            metadataUris.stream(), streamInputListUris(), files.stream().map(OutputFile::uri))
        .flatMap(uris -> uris)
        .toList();
  }

  public Stream<String> streamInputListUris() {
    return inputs.stream()
        .flatMap(input -> Stream.ofNullable(input.fileList()))
        .map(PinnedList::uri);
  }

  byte[] encodeRecord(String uri) {
    return IcebergErrors.translateErrors(uri, () -> Serialization.JSON.writeValueAsBytes(this));
  }

  /** Returns the properties of the stored record for the snapshot summary. */
  Map<String, String> createSummary(String uri, byte[] content) {
    return Map.of(
        MarkerProperties.JOB_ID_PROPERTY,
        jobId,
        URI_PROPERTY,
        uri,
        COPY_URI_PROPERTY,
        Objects.requireNonNull(publication).copyUri(),
        DIGEST_PROPERTY,
        Digests.computeDigest(content),
        ROW_COUNT_PROPERTY,
        Long.toString(rowCount),
        "lineal.stage-attempts",
        stageAttemptIds.entrySet().stream().map(Object::toString).collect(Collectors.joining(",")),
        "lineal.inputs",
        inputs.stream().map(ConsistencyRecord::describeInput).collect(Collectors.joining(",")));
  }

  private static PinnedInput convertScan(TableTarget target, String jobId, TableScan scan) {
    List<PinnedFile> files = List.of();
    PinnedList fileList = null;
    if (scan.snapshotId() == null) {
      switch (scan.splits()) {
        case FileList list ->
            files =
                list.streamFiles()
                    .map(file -> new PinnedFile(file.uri(), file.size(), file.version()))
                    .toList();
        case SplitManifest manifest ->
            fileList =
                new PinnedList(
                    InputLists.getListUri(target, jobId, manifest),
                    manifest.fileCount(),
                    manifest.byteCount());
      }
    }
    return new PinnedInput(scan.tableName(), scan.location(), scan.snapshotId(), files, fileList);
  }

  private static String describeInput(PinnedInput input) {
    PinnedList list = input.fileList();
    return input.snapshotId() != null
        ? input.table() + "=snapshot " + input.snapshotId()
        : "%s=%s files of %s bytes"
            .formatted(
                input.table(),
                list != null ? list.fileCount() : input.files().size(),
                list != null
                    ? list.byteCount()
                    : input.files().stream().mapToLong(PinnedFile::size).sum());
  }
}
