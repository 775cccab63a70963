package io.lineal.table.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.location.ExportDirectory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplaceableFilesTest {
  private final Store store = new MemoryStore();
  private final ExportDirectory destination = new ExportDirectory(store, "s3://bucket/out");
  private final ReplaceableFiles record = new ReplaceableFiles(destination, "job", 5_000);

  @Test
  void recordOfSeveralPartsIsComparedInSeveralPasses() {
    IntStream.range(0, 17_000).forEach(index -> writeFile("old-" + index));
    record.recordFiles(() -> false);
    assertThat(store.listObjects(destination.getStagingUri())).hasSize(2);
    assertThat(record.findUnrecordedFile(_ -> true)).isNull();

    for (int index = 0; index < 12; index++) {
      String uri = writeFile("new-" + index);
      assertThat(record.findUnrecordedFile(_ -> true).uri()).isEqualTo(uri);
      store.deleteObjects(List.of(uri));
    }
  }

  @Test
  void leaderThatResumesAfterTheDecisionAddsNoFile() {
    record.recordFiles(() -> false);
    String uri = writeFile("later");

    record.recordFiles(() -> true);

    assertThat(record.hasRecord()).isTrue();
    assertThat(record.findUnrecordedFile(_ -> true).uri()).isEqualTo(uri);
  }

  private String writeFile(String name) {
    String uri = destination.uri() + "/" + name;
    store.putObject(uri, List.of());
    return uri;
  }
}
