package io.lineal.table.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Transform;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Converts between partition fields and Iceberg's partition specs. */
public final class PartitionSpecs {
  private static final int LAST_ID_BEFORE_PARTITION_FIELDS = 999;

  private PartitionSpecs() {}

  /** Returns the spec of a write's manifests. The commit may give a new spec other ids. */
  public static PartitionSpec getWriteSpec(TableTarget target) {
    Schema schema = IcebergSchemas.createSchema(target);
    String json = target.layout().specJson();
    return json == null
        ? createSpec(target.name(), null, schema, target.layout().partitionFields())
        : PartitionSpecParser.fromJson(schema, JsonUtil.parse(json, ObjectNode.class::cast));
  }

  /** Returns the fields of the table's current spec. */
  static List<PartitionField> readFields(String tableName, TableMetadata table) {
    return table.spec().fields().stream()
        .map(
            field ->
                convertField(
                    tableName, table.schema(), field.transform().toString(), field.sourceId()))
        .toList();
  }

  static PartitionField convertField(
      String tableName, Schema schema, String transformName, int sourceId) {
    Transform transform = Transform.parseName(transformName);
    List<String> source = findPath(schema.asStruct(), sourceId);
    if (transform == null || (source.isEmpty() && transform.kind() != Transform.Kind.VOID)) {
      throw IcebergErrors.createUnsupportedException(
          tableName,
          "is partitioned or sorted by %s of field %d, which a write cannot compute"
              .formatted(transformName, sourceId));
    }
    return new PartitionField(transform, source);
  }

  /** Returns {@code field} with the letter case that its source has in {@code schema}. */
  static PartitionField resolveField(String tableName, Schema schema, PartitionField field) {
    List<String> source = new ArrayList<>();
    Type type = schema.asStruct();
    for (String name : field.source()) {
      Types.NestedField child =
          type.isStructType() ? type.asStructType().caseInsensitiveField(name) : null;
      if (child == null) {
        break;
      }
      source.add(child.name());
      type = child.type();
    }
    if (source.size() < field.source().size() || type.isNestedType()) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Partition column %s of table %s is missing from the query, or is a STRUCT, ARRAY or MAP"
              .formatted(field.getSourcePath(), tableName));
    }
    return new PartitionField(field.transform(), source);
  }

  /** A field has the id that an earlier spec of {@code base} gave its source and transform. */
  static PartitionSpec createSpec(
      String tableName, @Nullable TableMetadata base, Schema schema, List<PartitionField> fields) {
    Map<String, Integer> oldIds = new HashMap<>();
    if (base != null) {
      base.specs().stream()
          .flatMap(spec -> spec.fields().stream())
          .forEach(
              field -> oldIds.put(field.transform() + " " + field.sourceId(), field.fieldId()));
    }
    int lastFieldId =
        base == null ? LAST_ID_BEFORE_PARTITION_FIELDS : base.lastAssignedPartitionId();
    // Iceberg's public builder cannot set field ids, but its JSON form can.
    ObjectNode spec =
        JsonUtil.parse(
            PartitionSpecParser.toJson(buildSpec(tableName, schema, fields)),
            ObjectNode.class::cast);
    for (JsonNode field : spec.get("fields")) {
      Integer oldId = oldIds.get(field.get("transform").asText() + " " + field.get("source-id"));
      ((ObjectNode) field).put("field-id", oldId == null ? ++lastFieldId : oldId);
    }
    return PartitionSpecParser.fromJson(schema, spec);
  }

  /** Iceberg's builder names the fields, and checks their types and redundancy. */
  private static PartitionSpec buildSpec(
      String tableName, Schema schema, List<PartitionField> fields) {
    PartitionSpec.Builder builder = PartitionSpec.builderFor(schema);
    try {
      for (PartitionField field : fields) {
        String source = field.getSourcePath();
        switch (field.transform().kind()) {
          case IDENTITY -> builder.identity(source);
          case YEAR -> builder.year(source);
          case MONTH -> builder.month(source);
          case DAY -> builder.day(source);
          case HOUR -> builder.hour(source);
          case BUCKET -> builder.bucket(source, field.transform().parameter());
          case TRUNCATE -> builder.truncate(source, field.transform().parameter());
          case VOID -> builder.alwaysNull(source);
        }
      }
      return builder.build();
    } catch (IllegalArgumentException | ValidationException e) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Table %s cannot be partitioned by %s: %s".formatted(tableName, fields, e.getMessage()),
          e);
    }
  }

  /** Returns an empty list unless only structs contain the field. */
  private static List<String> findPath(Types.StructType struct, int fieldId) {
    for (Types.NestedField field : struct.fields()) {
      List<String> rest =
          field.type().isStructType() ? findPath(field.type().asStructType(), fieldId) : List.of();
      if (field.fieldId() == fieldId || !rest.isEmpty()) {
        return Stream.concat(Stream.of(field.name()), rest.stream()).toList();
      }
    }
    return List.of();
  }
}
