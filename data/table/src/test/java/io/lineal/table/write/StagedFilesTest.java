package io.lineal.table.write;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.table.OutputFiles;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagedFilesTest {
  @ParameterizedTest
  @CsvSource({".parquet,true", ".parquet,false", ".avro,true", ".avro,false"})
  void laterCheckFindsAFileThatHasChangedSinceTheFirst(String extension, boolean isDeleted) {
    Store store = new MemoryStore();
    OutputFiles files =
        OutputFiles.createForTable(BatchManifests.writeSample(store, "job"), List.of());
    StagedFiles stagedFiles =
        new StagedFiles(
            store,
            new CommitRequest("job", BatchManifests.SAMPLE_TARGET, files, List.of(), Map.of()));
    stagedFiles.checkFilesExist();
    stagedFiles.checkFilesExist();
    String uri =
        store.listObjects("file:///preload").stream()
            .map(Store.ObjectInfo::uri)
            .filter(candidate -> candidate.endsWith(extension))
            .findFirst()
            .orElseThrow();

    if (isDeleted) {
      store.deleteObjects(List.of(uri));
    } else {
      store.putObject(uri, List.of(ByteBuffer.allocate(1)));
    }

    assertThatThrownBy(stagedFiles::checkFilesExist).hasMessageContaining("its staged file " + uri);
  }
}
