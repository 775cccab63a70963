package io.lineal.connect.translation;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lineal.connect.arrow.ArrowReader;
import io.lineal.connect.arrow.ArrowRows;
import io.lineal.core.table.ColumnDescription;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Lists;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/** Writes rows that a client has sent, or that the server has computed, into the plan. */
final class LocalRows {
  private LocalRows() {}

  static Step translateRelation(Relation relation, QueryRunner runner) {
    if (relation.hasChunkedCachedLocalRelation()) {
      var cached = relation.getChunkedCachedLocalRelation();
      return decodeRows(
          Lists.map(cached.getDataHashesList(), runner::readArtifact),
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
      return decodeRows(
          local.hasData() ? List.of(local.getData().toByteArray()) : List.of(), local.getSchema());
    } catch (InvalidProtocolBufferException e) {
      throw Refusals.createInvalid("The cached local data is malformed: " + e.getMessage());
    }
  }

  /** A non-empty {@code schema} renames and casts the columns of the streams. */
  private static Step decodeRows(List<byte[]> arrowStreams, String schema) {
    List<ArrowRows> chunks = Lists.map(arrowStreams, ArrowReader::readRows);
    List<Field> fields = chunks.isEmpty() ? List.of() : chunks.getFirst().fields();
    List<ColumnDescription> columns =
        schema.isEmpty()
            ? Lists.map(fields, field -> createColumn(field.name(), field.type()))
            : Types.parseSchema(schema);
    if (chunks.stream()
        .anyMatch(chunk -> !chunk.fields().equals(fields) || fields.size() != columns.size())) {
      throw Refusals.createInvalid(
          "The local data has %d columns, but its schema has %d"
              .formatted(fields.size(), columns.size()));
    }
    return createStep(
        columns, Lists.map(fields, Field::type), Lists.flatMap(chunks, ArrowRows::rows));
  }

  static ColumnDescription createColumn(String name, DataType type) {
    return new ColumnDescription(name, type, false, null);
  }

  static Step createStep(ArrowRows rows) {
    return createStep(
        Lists.map(rows.fields(), field -> createColumn(field.name(), field.type())), rows.rows());
  }

  static Step createSingleRow() {
    return createStep(List.of(), List.of(List.of()));
  }

  static Step createStep(List<ColumnDescription> columns, List<List<@Nullable Object>> rows) {
    return createStep(columns, Lists.map(columns, ColumnDescription::type), rows);
  }

  private static Step createStep(
      List<ColumnDescription> columns,
      List<DataType> valueTypes,
      List<List<@Nullable Object>> rows) {
    Step step =
        new Step("local")
            .addAll(
                Lists.map(columns, column -> Types.formatDeclaration(column.name(), column.type())))
            .addAll(Lists.map(columns, column -> !column.isNotNull()));
    for (List<@Nullable Object> row : rows) {
      step.addAll(
          IntStream.range(0, row.size())
              .mapToObj(
                  i ->
                      row.get(i) == null
                          ? "NULL"
                          : Literals.formatValue(valueTypes.get(i), row.get(i)))
              .toList());
    }
    return step;
  }
}
