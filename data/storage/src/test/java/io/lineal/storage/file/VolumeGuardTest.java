package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.Volume;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename and an edit of the mount table stand for an unmount. */
class VolumeGuardTest {
  private interface FileAction {
    void runAction() throws IOException;
  }

  private final Store store = Stores.create();
  private Path root;
  private String rootUri;
  private MountTable mountTable;
  private VolumeGuard volumes;
  private Volume volume;

  @BeforeEach
  void pinVolume(@TempDir Path directory) throws IOException {
    root = directory.toRealPath().resolve("warehouse");
    rootUri = Uris.convertToUri(root);
    mountTable = new MountTable(directory.resolve("mountinfo"));
    writeMountTable(root, "server:/lake");
    volumes = new VolumeGuard(store, mountTable.file());
    volume = volumes.pinVolume(rootUri);
  }

  @Test
  void identityIsCreatedOnce() {
    assertThat(volumes.pinVolume(rootUri)).isEqualTo(volume);
    assertThat(volumes.pinVolume(rootUri + "2").id()).isNotEqualTo(volume.id());
  }

  @Test
  void emptyMountPointIsNeitherReadNorWritten() throws IOException {
    Store guarded = guardStore(store);
    unmountRoot();

    assertThatThrownBy(() -> guarded.putObject(rootUri + "/t/file", List.of()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThatThrownBy(() -> guarded.listObjects(rootUri + "/t"))
        .hasMessageContainingAll(rootUri, "is missing", volume.id(), "server:/lake");
    assertThat(root).isEmptyDirectory();

    Files.move(root.resolveSibling("disk"), root, StandardCopyOption.REPLACE_EXISTING);
    assertThat(guarded.putIfAbsent(rootUri + "/t/file", new byte[0])).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"server:/other, STORE_UNAVAILABLE", "server:/lake, TABLE_NOT_FOUND"})
  void otherDirectoryIsAnOutageOnlyOnAnotherFileSystem(String source, ErrorCode expectedCode)
      throws IOException {
    unmountRoot();
    writeMountTable(root, source);
    Volume other = volumes.pinVolume(rootUri);

    assertThatThrownBy(() -> guardStore(store).readObject(rootUri + "/t/file"))
        .hasFieldOrPropertyWithValue("code", expectedCode)
        .hasMessageContainingAll(volume.id(), other.id());
  }

  @Test
  void restoredDirectoryDoesNotNeedItsFormerMount() throws IOException {
    unmountRoot();
    Files.writeString(mountTable.file(), "");
    Files.copy(
        root.resolveSibling("disk").resolve(Volume.IDENTITY_FILE_NAME),
        root.resolve(Volume.IDENTITY_FILE_NAME));

    assertThat(guardStore(store).putIfAbsent(rootUri + "/t/file", new byte[0])).isTrue();
  }

  @Test
  void writeThatMeetsAnUnmountLeavesNoFileBelowTheMountPoint() {
    Store guarded = guardStore(interceptWrite(this::unmountRoot));

    assertThatThrownBy(() -> guarded.putObject(rootUri + "/t/file", List.of()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void writeThatMeetsTheDeletionOfTheIdentityFileIsKeptAndUndecided() {
    Store guarded =
        guardStore(interceptWrite(() -> Files.delete(root.resolve(Volume.IDENTITY_FILE_NAME))));

    assertThatThrownBy(() -> guarded.putIfAbsent(rootUri + "/t/file", new byte[0]))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(root.resolve("t/file")).exists();
  }

  @Test
  void unpinnedVolumeIsGuardedFromItsFirstRequest() throws IOException {
    Store guarded = volumes.guardVolumes(List.of());
    assertThat(guarded.readObject(rootUri + "/t/file")).isNull();
    unmountRoot();

    assertThatThrownBy(() -> guarded.putObject(rootUri + "/u/file", List.of()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void mountPointsAndLinksInsideAWarehouseAreRoots() throws IOException {
    writeMountTable(Files.createDirectories(root.resolve("t/data")), "server:/bulk");
    Files.createSymbolicLink(
        root.resolve("linked"), Files.createDirectory(root.resolveSibling("table")));

    assertThat(volumes.selectRoot(rootUri, rootUri + "/t/metadata")).isEqualTo(rootUri);
    assertThat(volumes.selectRoot(rootUri, rootUri + "/t/data")).isEqualTo(rootUri + "/t/data");
    assertThat(volumes.selectRoot(rootUri, rootUri + "/linked/data"))
        .isEqualTo(rootUri + "/linked");
  }

  @Test
  void volumeThatAWorkerLacksIsAnOutageOnlyAfterAnUnmount() throws IOException {
    Files.writeString(mountTable.file(), "");
    VolumeGuard worker = new VolumeGuard(store, mountTable.file());
    writeMountTable(root, "server:/lake");
    worker.checkWorkerVolume(volume);

    Files.delete(root.resolve(Volume.IDENTITY_FILE_NAME));
    assertThatThrownBy(() -> worker.checkWorkerVolume(volume))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
    Files.writeString(mountTable.file(), "");
    assertThatThrownBy(() -> worker.checkWorkerVolume(volume))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
  }

  /** The oracle is a map, which gets a request only while the volume is mounted. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void randomRequestsMatchAModelAcrossUnmounts(int seed) throws IOException {
    Random random = new Random(seed);
    Store guarded = guardStore(store);
    Map<String, Byte> expectedContents = new TreeMap<>();
    boolean isMounted = true;
    for (int step = 0; step < 300; step++) {
      if (random.nextInt(8) == 0) {
        if (isMounted) {
          unmountRoot();
        } else {
          Files.move(root.resolveSibling("disk"), root, StandardCopyOption.REPLACE_EXISTING);
        }
        isMounted = !isMounted;
      }
      String uri = "%s/t/d%d/f%d".formatted(rootUri, random.nextInt(3), random.nextInt(3));
      Runnable request =
          createRequest(random.nextInt(6), guarded, uri, (byte) step, expectedContents);
      if (isMounted) {
        request.run();
      } else {
        assertThatThrownBy(request::run)
            .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
        assertThat(root).isEmptyDirectory();
      }
    }
  }

  /** The request changes {@code expectedContents} only after the store has confirmed it. */
  private Runnable createRequest(
      int kind, Store guarded, String uri, byte value, Map<String, Byte> expectedContents) {
    byte[] content = {value};
    return switch (kind) {
      case 0 ->
          () -> {
            guarded.putObject(uri, List.of(ByteBuffer.wrap(content)));
            expectedContents.put(uri, value);
          };
      case 1 ->
          () ->
              assertThat(guarded.putIfAbsent(uri, content))
                  .isEqualTo(expectedContents.putIfAbsent(uri, value) == null);
      case 2 ->
          () -> {
            guarded.completeWrite(guarded.prepareWrite(uri, content));
            expectedContents.put(uri, value);
          };
      case 3 ->
          () -> {
            guarded.deleteObjects(List.of(uri));
            expectedContents.remove(uri);
          };
      case 4 ->
          () -> {
            byte[] actual = guarded.readObject(uri);
            assertThat(actual == null ? null : Byte.valueOf(actual[0]))
                .isEqualTo(expectedContents.get(uri));
          };
      default ->
          () ->
              assertThat(guarded.listObjects(rootUri + "/t"))
                  .map(Store.ObjectInfo::uri)
                  .containsExactlyElementsOf(expectedContents.keySet());
    };
  }

  private Store guardStore(Store delegate) {
    return new VolumeGuard(delegate, mountTable.file()).guardVolumes(List.of(volume));
  }

  private Store interceptWrite(FileAction action) {
    return new ForwardingStore(store) {
      @Override
      protected <T> T runRequest(String uri, Supplier<T> request) {
        try {
          if (uri.endsWith("/file")) {
            action.runAction();
          }
          return request.get();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  private void unmountRoot() throws IOException {
    Files.move(root, root.resolveSibling("disk"));
    Files.createDirectory(root);
  }

  private void writeMountTable(Path mountPoint, String source) throws IOException {
    Files.writeString(
        mountTable.file(), "2 1 0:9 / %s rw shared:1 - nfs %s rw\n".formatted(mountPoint, source));
  }
}
