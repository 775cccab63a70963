package io.lineal.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Serialization;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TableTargetTest {
  @Test
  void targetOfAnEarlierReleaseKeepsWhatCleanupNeeds() throws IOException {
    String stored =
        """
    {"name": "t", "location": "file:///t", "mode": "APPEND", "schema": [], "field_ids": {},
     "partition_columns": [], "base_snapshot_id": 7, "read_by_job": true,
     "data_location": "file:///d", "catalog_url": "http://c/t", "cleared_partitions": []}
    """;
    TableTarget target = Serialization.JSON.readValue(stored, TableTarget.class);
    assertThat(target.uris())
        .isEqualTo(new TableUris("file:///t", "file:///d", "http://c/t", null));
    assertThat(target.baseSnapshotId()).isEqualTo(7);
    assertThat(
            Serialization.BINARY.readValue(
                Serialization.BINARY.writeValueAsBytes(target), TableTarget.class))
        .isEqualTo(target);
  }
}
