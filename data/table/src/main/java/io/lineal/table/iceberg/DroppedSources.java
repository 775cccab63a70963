package io.lineal.table.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;

/**
 * Iceberg reads and writes NULL as the partition value of a source column that the current schema
 * lacks. After it has rewritten a manifest, the partition's delete files would no longer apply.
 */
public final class DroppedSources {
  private DroppedSources() {}

  /** Returns metadata for manifest writers, whose current schema also has each dropped source. */
  static TableMetadata restoreSources(TableMetadata table) {
    Schema schema = table.schema();
    List<Types.NestedField> sources =
        table.specs().stream()
            .flatMap(spec -> spec.fields().stream())
            .map(PartitionField::sourceId)
            .distinct()
            .filter(id -> schema.findField(id) == null)
            .flatMap(
                id ->
                    Stream.ofNullable(IcebergSchemas.findLatestSchema(table, id))
                        .map(earlier -> createColumn(earlier, id)))
            .toList();
    if (sources.isEmpty()) {
      return table;
    }
    // Iceberg's builder would give the schema a new id, and cannot rename a partition field.
    ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(table), ObjectNode.class::cast);
    Schema extended =
        new Schema(
            schema.schemaId(), Stream.concat(schema.columns().stream(), sources.stream()).toList());
    json.putArray("schemas")
        .addAll(
            table.schemas().stream()
                .map(
                    stored ->
                        SchemaParser.toJson(
                            stored.schemaId() == schema.schemaId() ? extended : stored))
                .map(text -> JsonUtil.parse(text, JsonNode.class::cast))
                .toList());
    for (JsonNode field : json.get("partition-specs").findParents("source-id")) {
      String name = field.get("name").asText();
      if (schema.findField(field.get("source-id").asInt()) == null
          && schema.findField(name) != null) {
        ((ObjectNode) field).put("name", name + "_" + field.get("field-id"));
      }
    }
    return TableMetadataParser.fromJson(json);
  }

  /** The column's own name could clash with another column, or with another source's field. */
  static Types.NestedField createColumn(Schema schema, int fieldId) {
    return Types.NestedField.optional(fieldId, formatName(fieldId), schema.findType(fieldId));
  }

  public static String formatName(int fieldId) {
    return "<field " + fieldId + ">";
  }
}
