package io.lineal.format.csv;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.file.CsvDialect;
import io.lineal.core.file.InputFile;
import io.lineal.format.scan.PinnedFile;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.text.TextInput;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DialectDetectorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"id,name,n\n0,\"Lee, Ann;\",5\n", "0,\"a|\",5\n", "0,\"c:\\\",5\n"})
  void keepsTheWindowIfAWrongDialectOpensAQuote(String firstRows) throws IOException {
    Path path =
        Files.writeString(directory.resolve("t.csv"), firstRows + "1,text,5\n".repeat(200_000));
    Store store = Stores.create();
    Store.ObjectInfo object = store.findObject(Uris.normalizeUri(path.toString()));
    InputFile file = new InputFile(object.uri(), object.size(), object.version(), Map.of());
    ReadOptions options = new ReadOptions(Map.of());

    try (TextInput input = new TextInput(new PinnedFile(store, file), options)) {
      int windowBytes = input.getBytes().length;
      CsvDialect dialect = new DialectDetector(input, options).detectDialect(null).getDialect();

      assertThat(input.getBytes().length).isEqualTo(windowBytes);
      assertThat(dialect.delimiter()).isEqualTo((byte) ',');
      assertThat(dialect.isEscapeUnknown()).isEqualTo(!firstRows.contains("\\"));
    }
  }
}
