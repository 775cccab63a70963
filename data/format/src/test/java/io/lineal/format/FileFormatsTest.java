package io.lineal.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.Serialization;
import io.lineal.core.file.FileFormat;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "PARQUET, a.pq",
    "AVRO, a.avro",
    "CSV, a.TSV.gz",
    "JSON_LINES, a.ndjson.zst",
    "TEXT, a.text"
  })
  void releasedNameDenotesItsFormat(String storedName, String fileName) throws IOException {
    FileFormat format = FileFormats.findByExtension(fileName);
    byte[] stored = Serialization.BINARY.writeValueAsBytes(storedName);

    assertThat(Serialization.BINARY.readValue(stored, FileFormat.class)).isSameAs(format);
    assertThat(Serialization.BINARY.writeValueAsBytes(format)).isEqualTo(stored);
  }

  @Test
  void unknownFormatIsRefusedByName() {
    assertThatThrownBy(() -> FileFormats.getProvider(FileFormat.getFormat("ORC")))
        .hasMessageContaining("format ORC");
  }
}
