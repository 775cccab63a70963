package io.lineal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the backup that each release wrote. Never change a released sample. To add one, copy
 * {@code target/stored-formats} to {@code src/test/resources/stored-formats/VERSION}.
 */
class StoredBackupTest {
  private static final Path MODULE = Path.of(System.getProperty("lineal.home"), "cluster/backup");

  /** A backup does not parse the files that it copies, so the content of each is its path. */
  private static final List<String> FILE_PATHS =
      List.of(
          "state/log/entries/0000000000000000001",
          "state/history-v1/job.json",
          "warehouse/t/data/0.parquet",
          "warehouse/t/metadata/v3.metadata.json");

  private static final String EMPTY_NAMESPACE_PATH = "warehouse/empty_namespace";
  private static final FileTime MODIFIED_TIME =
      FileTime.from(Instant.parse("2027-01-02T03:04:05Z"));
  private static final Set<PosixFilePermission> PERMISSIONS =
      PosixFilePermissions.fromString("rw-r-----");

  @TempDir Path sourceDirectory;
  @TempDir Path targetDirectory;
  @AutoClose final Stores store = Stores.create();

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.4.1"})
  void restoresTheBackupOfARelease(String version) throws IOException {
    assertRestores(MODULE.resolve("src/test/resources/stored-formats").resolve(version));
  }

  @Test
  void restoresTheBackupOfThisBuild() throws IOException {
    for (String path : FILE_PATHS) {
      Path file = sourceDirectory.resolve(path);
      Files.createDirectories(file.getParent());
      Files.writeString(file, path);
      Files.setPosixFilePermissions(file, PERMISSIONS);
      Files.setLastModifiedTime(file, MODIFIED_TIME);
    }
    Files.createDirectories(sourceDirectory.resolve(EMPTY_NAMESPACE_PATH));
    Path backupDirectory = MODULE.resolve("target/stored-formats");
    Directories.deleteRecursively(backupDirectory);
    Backup.createBackup(store, createRoots(sourceDirectory), Uris.convertToUri(backupDirectory));

    assertRestores(backupDirectory);
  }

  private void assertRestores(Path backupDirectory) throws IOException {
    Restore restore = new Restore(store, Uris.convertToUri(backupDirectory));
    assertThat(restore.getRoots()).containsOnlyKeys(Backup.STATE, Backup.WAREHOUSE);

    Backup.Summary summary = restore.restoreFiles(createRoots(targetDirectory));

    assertThat(summary.fileCount()).isEqualTo(FILE_PATHS.size());
    for (String path : FILE_PATHS) {
      Path file = targetDirectory.resolve(path);
      assertThat(file).hasContent(path);
      assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PERMISSIONS);
      assertThat(Files.getLastModifiedTime(file)).isEqualTo(MODIFIED_TIME);
    }
    assertThat(targetDirectory.resolve(EMPTY_NAMESPACE_PATH)).isEmptyDirectory();
    assertThat(targetDirectory.resolve("warehouse/t/metadata/version-hint.text")).hasContent("3");
  }

  private static Map<String, String> createRoots(Path directory) {
    return Map.of(
        Backup.STATE, Uris.convertToUri(directory.resolve("state")),
        Backup.WAREHOUSE, Uris.convertToUri(directory.resolve("warehouse")));
  }
}
