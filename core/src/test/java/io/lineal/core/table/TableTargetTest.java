package io.lineal.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.core.table.TableTarget.WriteMode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableTargetTest {
  @Test
  void onlyAnOverwriteOfTheFirstReleaseReplacesTheDefinition() throws IOException {
    ObjectNode stored =
        Serialization.BINARY.valueToTree(
            new TableTarget(
                "t", "file:///t", WriteMode.OVERWRITE, List.of(), Map.of(), List.of(), 1L, false));
    assertThat(Serialization.BINARY.treeToValue(stored, TableTarget.class).mode())
        .isEqualTo(WriteMode.OVERWRITE);

    stored.remove("declarations");

    assertThat(Serialization.BINARY.treeToValue(stored, TableTarget.class).mode())
        .isEqualTo(WriteMode.REPLACE);
  }
}
