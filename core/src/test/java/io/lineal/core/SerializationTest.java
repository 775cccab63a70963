package io.lineal.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.expression.Expression;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SerializationTest {
  @Test
  void roundTripsSealedPlanRecords() throws IOException {
    List<DataType> types = List.of(DataType.createDecimal(12, 2));
    PlanNode read = new PlanNode.ShuffleRead(1, List.of(0), types);
    PlanNode plan =
        new PlanNode.Filter(
            read,
            new Expression.Call(
                "is_null",
                List.of(new Expression.ColumnReference(0, types.getFirst())),
                DataType.BOOLEAN,
                null),
            types);

    assertThat(
            Serialization.JSON.readValue(
                Serialization.JSON.writeValueAsString(plan), PlanNode.class))
        .isEqualTo(plan);
    assertThat(
            Serialization.BINARY.readValue(
                Serialization.BINARY.writeValueAsBytes(plan), PlanNode.class))
        .isEqualTo(plan);
  }

  @Test
  void defaultRowOfRelease040HasNoScanStage() throws IOException {
    PlanNode plan = new PlanNode.DefaultRow(1, 0, List.of(DataType.STRING, DataType.BIGINT));
    ObjectNode stored = Serialization.JSON.valueToTree(plan);
    assertThat(stored.remove("scan_stage_id")).isNotNull();

    assertThat(
            Serialization.BINARY.readValue(
                Serialization.BINARY.writeValueAsBytes(stored), PlanNode.class))
        .isEqualTo(plan);
  }

  @Test
  void refusesClassOutsideSealedHierarchy() {
    assertThatThrownBy(
            () ->
                Serialization.JSON.readValue(
                    "{\"@type\":\"java.lang.ProcessBuilder\"}", PlanNode.class))
        .hasMessageContaining("Could not resolve type id");
  }

  @Test
  void binaryFormReadsEveryNameAndStringThatItWrites() throws IOException {
    Map<String, String> value = Map.of("k".repeat(60_000), "v".repeat(21_000_000));

    byte[] content = Serialization.BINARY.writeValueAsBytes(value);

    assertThat(Serialization.BINARY.readValue(content, Map.class).equals(value)).isTrue();
  }

  @Test
  void binaryFormReplacesAnUnpairedSurrogate() throws IOException {
    byte[] content = Serialization.BINARY.writeValueAsBytes("a\ud800b");

    assertThat(Serialization.BINARY.readValue(content, String.class)).isEqualTo("a\ufffdb");
  }
}
