package io.lineal.table.location;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.TableDefinitions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableDefinitionTest {
  @Test
  void absoluteDataDirectoryKeepsItsText() {
    assertThat(TableDefinitions.normalizeDefinition("/t?data_directory=/bulk"))
        .isEqualTo("file:///t?data_directory=/bulk");
  }

  @Test
  void separatesGlobsListsAndOptions() {
    TableDefinition definition =
        TableDefinition.parseDefinition(
            "/a/part-?.{csv,tsv}, s3://b/c\\,d?Delimiter=%26&null=%&schema=a INT,b+");

    assertThat(definition.getUris()).containsExactly("file:///a/part-?.{csv,tsv}", "s3://b/c\\,d");
    assertThat(definition.options())
        .isEqualTo(Map.of("delimiter", "&", "null", "%", "schema", "a INT,b+"));
  }

  @Test
  void normalizationIsIdempotent() {
    String normalized = TableDefinitions.normalizeDefinition("a/,./b/*.csv?header=true");

    assertThat(normalized).matches("file:///.*/a,file:///.*/b/\\*\\.csv\\?header=true");
    assertThat(TableDefinitions.normalizeDefinition(normalized)).isEqualTo(normalized);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t?Data_Directory=a%26b%25$1&snapshot=1",
        "https://host?table=a.b&data_directory=a%26b%25$1"
      })
  void clientResolvesTheDataDirectory(String text) {
    String normalized = TableDefinitions.normalizeDefinition(text);

    assertThat(TableDefinition.parseDefinition(normalized).options())
        .hasSize(2)
        .containsEntry("data_directory", Uris.normalizeUri("a&b%$1"));
    assertThat(TableDefinitions.normalizeDefinition(normalized)).isEqualTo(normalized);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a?x=1&x=2", "a?x=1&y", "a,,b", ""})
  void refusesMalformedDefinitions(String text) {
    assertThatThrownBy(() -> TableDefinitions.normalizeDefinition(text))
        .isInstanceOf(LinealException.class);
  }
}
