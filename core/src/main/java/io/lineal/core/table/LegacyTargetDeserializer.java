package io.lineal.core.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Also reads the flat table target that releases up to 0.3.0 stored in the job log. */
public final class LegacyTargetDeserializer extends DelegatingDeserializer {
  private static final long serialVersionUID = 1;

  public LegacyTargetDeserializer(JsonDeserializer<?> delegate) {
    super(delegate);
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
    return new LegacyTargetDeserializer(delegate);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    JsonNode stored = context.readTree(parser);
    if (stored.has("partition_columns")) {
      convertTarget((ObjectNode) stored);
    }
    try (JsonParser converted = stored.traverse(parser.getCodec())) {
      converted.nextToken();
      return super.deserialize(converted, context);
    }
  }

  private static void convertTarget(ObjectNode target) {
    // Release 0.2.0 stored no declarations, and OVERWRITE for REPLACE.
    if (!target.has("declarations") && target.path("mode").asText().equals("OVERWRITE")) {
      target.put("mode", "REPLACE");
    }
    List<PartitionField> fields =
        target
            .remove("partition_columns")
            .valueStream()
            .map(
                column ->
                    PartitionField.createIdentity(
                        target.path("schema").path(column.asInt()).path("name").asText()))
            .toList();
    ObjectNode layout =
        Serialization.JSON.valueToTree(new TableLayout(List.of(), Map.of(), fields));
    moveFields(target, layout, "schema", "field_ids", "declarations");
    target.set("layout", layout);
    moveFields(
        target, target.putObject("uris"), "location", "data_location", "catalog_url", "warehouse");
  }

  private static void moveFields(ObjectNode source, ObjectNode destination, String... names) {
    for (String name : names) {
      if (source.has(name)) {
        destination.set(name, source.remove(name));
      }
    }
  }
}
