package io.lineal.connect.translation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lineal.connect.arrow.ArrowReader;
import io.lineal.core.Digests;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.InlineFile;
import io.lineal.planner.logical.Lists;
import io.lineal.table.location.Globs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Translates the data of {@code createDataFrame}. A few values become part of the plan. More are
 * converted to Parquet files of the session once, and are then read like any table.
 */
record UploadTranslator(RelationTranslator relations, QueryRunner runner) {
  private static final int MAX_INLINE_VALUE_COUNT = 4096;
  private static final int MAX_INLINE_BYTES = 128 << 10;

  /** A chunk is held as bytes, as Arrow vectors and as a Parquet file while it is decoded. */
  private static final Semaphore CHUNK_PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / (512 << 20), 1, 16), true);

  Step translateRelation(Relation relation) {
    if (relation.hasChunkedCachedLocalRelation()) {
      var cached = relation.getChunkedCachedLocalRelation();
      return translateChunks(
          String.join(",", cached.getDataHashesList()),
          Lists.map(cached.getDataHashesList(), hash -> () -> runner.readArtifact(hash)),
          cached.hasSchemaHash()
              ? new String(runner.readArtifact(cached.getSchemaHash()), StandardCharsets.UTF_8)
              : "");
    }
    try {
      LocalRelation local =
          relation.hasLocalRelation()
              ? relation.getLocalRelation()
              : LocalRelation.parseFrom(
                  runner.readArtifact(relation.getCachedLocalRelation().getHash()));
      byte[] stream = local.getData().toByteArray();
      return translateChunks(
          Digests.computeDigest(stream),
          local.hasData() ? List.of(() -> stream) : List.of(),
          local.getSchema());
    } catch (InvalidProtocolBufferException e) {
      throw Refusals.createInvalid("The cached local data is malformed: " + e.getMessage());
    }
  }

  /** A non-empty {@code schema} renames and casts the columns of the Arrow streams. */
  private Step translateChunks(String key, List<Supplier<byte[]>> chunks, String schema) {
    if (chunks.isEmpty()) {
      return LocalRows.createStep(
          schema.isEmpty() ? List.of() : Types.parseSchema(schema), List.of());
    }
    ChunkStart first = decodeChunk(chunks.getFirst(), UploadTranslator::readStart);
    List<Field> fields = first.fields();
    List<ColumnDescription> columns =
        schema.isEmpty()
            ? Lists.map(fields, field -> LocalRows.createColumn(field.name(), field.type()))
            : Types.parseSchema(schema);
    if (fields.size() != columns.size()) {
      throw Refusals.createInvalid(
          "The local data has %d columns, but its schema has %d"
              .formatted(fields.size(), columns.size()));
    }
    if (chunks.size() == 1 && first.inlineRows() != null) {
      return LocalRows.createStep(columns, Lists.map(fields, Field::type), first.inlineRows());
    }
    Refusals.refuseIf(fields.isEmpty(), "Large local data without columns");
    List<Field> stored =
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Field("c" + i, replaceNullTypes(fields.get(i).type())))
            .toList();
    String directory =
        runner.storeFiles(
            key,
            Lists.map(
                chunks,
                chunk -> () -> decodeChunk(chunk, stream -> encodeChunk(stream, fields, stored))));
    String files =
        relations.addStep(
            ReadTranslator.createFilesStep(
                Globs.escapeText(directory), Map.of("schema", Types.formatFields(stored))));
    return new Step("project", files)
        .addAll(
            IntStream.range(0, columns.size())
                .mapToObj(
                    i ->
                        Names.addAlias(
                            Types.formatCast(
                                fields.get(i).type().equals(DataType.NULL) ? "NULL" : "c" + i,
                                replaceNestedNullTypes(columns.get(i).type())),
                            columns.get(i).name()))
                .toList());
  }

  /** {@code inlineRows} is null if the chunk is too large to be part of a plan. */
  private record ChunkStart(
      List<Field> fields, @Nullable List<List<@Nullable Object>> inlineRows) {}

  private static ChunkStart readStart(byte[] stream) {
    if (stream.length > MAX_INLINE_BYTES) {
      return new ChunkStart(ArrowReader.streamRows(stream, _ -> false), null);
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    IntPredicate fitsPlan = width -> (long) rows.size() * width <= MAX_INLINE_VALUE_COUNT;
    List<Field> fields =
        ArrowReader.streamRows(stream, row -> rows.add(row) && fitsPlan.test(row.size()));
    return new ChunkStart(fields, fitsPlan.test(fields.size()) ? rows : null);
  }

  private static <T> T decodeChunk(Supplier<byte[]> chunk, Function<byte[], T> decoder) {
    CHUNK_PERMITS.acquireUninterruptibly();
    try {
      return decoder.apply(chunk.get());
    } finally {
      CHUNK_PERMITS.release();
    }
  }

  /** Parquet has no type for a column of only NULLs. */
  private static DataType replaceNullTypes(DataType type) {
    return type.equals(DataType.NULL) ? DataType.STRING : replaceNestedNullTypes(type);
  }

  private static DataType replaceNestedNullTypes(DataType type) {
    return new DataType(
        type.kind(),
        type.precision(),
        type.scale(),
        Lists.map(
            type.children(), field -> new Field(field.name(), replaceNullTypes(field.type()))));
  }

  private static byte[] encodeChunk(byte[] stream, List<Field> expectedFields, List<Field> stored) {
    List<Field> fields = ArrowReader.streamRows(stream, _ -> false);
    if (!fields.equals(expectedFields)) {
      throw Refusals.createInvalid(
          "The chunks of the local data have different columns: %s and %s"
              .formatted(expectedFields, fields));
    }
    try (InlineFile.Writer writer = new InlineFile.Writer("local data", stored, Map.of())) {
      ArrowReader.streamRows(
          stream,
          row -> {
            writer.addRow(row);
            return true;
          });
      return writer.finishFile().content();
    }
  }
}
