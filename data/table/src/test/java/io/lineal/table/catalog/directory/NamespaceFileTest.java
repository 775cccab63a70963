package io.lineal.table.catalog.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.catalog.ChangeContext;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NamespaceFileTest {
  private static final String URI = "s3://lake/n";

  private final Store store = new MemoryStore();
  private final NamespaceFile file = new NamespaceFile(store, URI);

  @Test
  void readsAndExtendsTheVersionsOfEarlierReleases() {
    writeVersion(1, "{\"format_version\":\"2\",\"properties\":\"x\"}");
    assertThat(file.readProperties()).isEqualTo(Map.of("format_version", "2", "properties", "x"));
    writeVersion(2, "");
    assertThat(file.readProperties()).isNull();
    ChangeContext context = new ChangeContext(store, "s3://state/requests", "job", 0, () -> {});

    file.updateProperties(context, _ -> Map.of());
    assertThat(file.readProperties()).isEmpty();
    file.updateProperties(context.withChangeIndex(1), _ -> null);

    assertThat(file.readProperties()).isNull();
    assertThat(file.hasChange(context)).isTrue();
    assertThat(file.hasChange(context.withChangeIndex(2))).isFalse();
  }

  @Test
  void dropOfAnotherEnginesNamespaceLeavesNoFile() {
    file.updateProperties(
        new ChangeContext(store, "s3://state/requests", "job", 0, () -> {}), _ -> null);

    assertThat(store.listObjects(URI)).isEmpty();
  }

  @Test
  void refusesALaterFormat() {
    writeVersion(1, "{\"format_version\":3}");

    assertThatThrownBy(file::readProperties).hasMessageContaining("format version 3");
  }

  private void writeVersion(int number, String text) {
    store.putIfAbsent(
        URI + "/_namespace.v" + number + ".json", text.getBytes(StandardCharsets.UTF_8));
  }
}
