package io.lineal.connect.translation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lineal.connect.arrow.ArrowReader;
import io.lineal.connect.arrow.ArrowRows;
import io.lineal.core.Digests;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.InlineFile;
import io.lineal.planner.logical.Lists;
import io.lineal.table.files.Globs;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Relation;

/**
 * Translates the data of {@code createDataFrame}. A few values become part of the plan. More are
 * converted to Parquet files of the session once, and are then read like any table.
 */
record UploadTranslator(RelationTranslator relations, QueryRunner runner) {
  private static final int MAX_INLINE_VALUE_COUNT = 4096;
  private static final int MAX_INLINE_BYTES = 128 << 10;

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
    byte[] firstStream = chunks.getFirst().get();
    ArrowRows first = ArrowReader.readRows(firstStream);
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
    if (chunks.size() == 1
        && firstStream.length <= MAX_INLINE_BYTES
        && (long) first.rows().size() * fields.size() <= MAX_INLINE_VALUE_COUNT) {
      return LocalRows.createStep(columns, Lists.map(fields, Field::type), first.rows());
    }
    Refusals.refuseIf(fields.isEmpty(), "Large local data without columns");
    List<Field> stored =
        IntStream.range(0, fields.size())
            .mapToObj(i -> new Field("c" + i, replaceNullTypes(fields.get(i).type())))
            .toList();
    String directory =
        runner.storeFiles(
            key, Lists.map(chunks, chunk -> () -> encodeChunk(chunk.get(), fields, stored)));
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
    ArrowRows chunk = ArrowReader.readRows(stream);
    if (!chunk.fields().equals(expectedFields)) {
      throw Refusals.createInvalid(
          "The chunks of the local data have different columns: %s and %s"
              .formatted(expectedFields, chunk.fields()));
    }
    try (InlineFile.Writer writer = new InlineFile.Writer("local data", stored, Map.of())) {
      chunk.rows().forEach(writer::addRow);
      return writer.finishFile().content();
    }
  }
}
