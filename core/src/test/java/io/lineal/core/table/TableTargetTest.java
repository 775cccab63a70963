package io.lineal.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Serialization;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TableTargetTest {
  @Test
  void convertsTheTargetOfAnEarlierRelease() throws IOException {
    String stored =
        """
    {"name": "t", "location": "file:///t", "mode": "OVERWRITE", "schema": [%s],
     "field_ids": {}, "partition_columns": [0], "base_snapshot_id": 7, "read_by_job": true,
     "data_location": "file:///d", "catalog_url": "http://c/t", "cleared_partitions": []}
    """
            .formatted(Serialization.JSON.writeValueAsString(new Field("p", DataType.INT)));
    TableTarget target = Serialization.JSON.readValue(stored, TableTarget.class);
    assertThat(target.uris())
        .isEqualTo(new TableUris("file:///t", "file:///d", "http://c/t", null));
    assertThat(target.mode()).isEqualTo(TableTarget.WriteMode.REPLACE);
    assertThat(target.layout().partitionFields())
        .containsExactly(PartitionField.createIdentity("p"));
    assertThat(target.baseSnapshotId()).isEqualTo(7);
    assertThat(
            Serialization.BINARY.readValue(
                Serialization.BINARY.writeValueAsBytes(target), TableTarget.class))
        .isEqualTo(target);
  }
}
