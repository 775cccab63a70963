package io.lineal.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedStoreTest {
  private static final String DIRECTORY = "file:///state";
  private static final String PROBE = DIRECTORY + "/put-if-absent-probe";
  private static final String ROOT_MOUNT = "1 1 8:1 / / rw - ext4 /dev/sda1 rw\n";

  private final Store disk = new MemoryStore();

  @Test
  void writeDuringAnUnmountIsNotAcknowledged() {
    Store unmounting =
        new ForwardingStore(disk) {
          @Override
          protected <T> T runRequest(String uri, Supplier<T> request) {
            if (uri.endsWith("/entry")) {
              disk.deleteObjects(List.of(PROBE));
            }
            return request.get();
          }
        };
    Store store = new VolumeGuard(unmounting).guardDirectory(DIRECTORY);

    assertThatThrownBy(() -> store.putIfAbsent(DIRECTORY + "/entry", new byte[0]))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(store.putIfAbsent("file:///state2/other", new byte[0])).isTrue();
  }

  @Test
  void writeBetweenAnUnmountAndARemountIsNotAcknowledged(@TempDir Path directory) {
    Path state = directory.resolve("state");
    Store remounting =
        new ForwardingStore(Stores.create()) {
          @Override
          protected <T> T runRequest(String uri, Supplier<T> request) {
            if (!uri.endsWith("/lost")) {
              return request.get();
            }
            try {
              Path mountedDirectory = Files.move(state, directory.resolve("disk"));
              T result = request.get();
              Files.move(state, directory.resolve("mount-point"));
              Files.move(mountedDirectory, state);
              return result;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    String stateUri = Uris.convertToUri(state);
    Store store = new VolumeGuard(remounting).guardDirectory(stateUri);

    assertThatThrownBy(() -> store.putIfAbsent(stateUri + "/log/lost", new byte[0]))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(store.putIfAbsent(stateUri + "/log/entry", new byte[0])).isTrue();
  }

  @Test
  void directoryOfAnotherClusterIsAnOutage() {
    Store store = new VolumeGuard(disk).guardDirectory(DIRECTORY);
    disk.deleteObjects(List.of(PROBE));
    ConditionalWrites.verifyPutIfAbsent(disk, DIRECTORY);

    assertThatThrownBy(() -> store.readObject(DIRECTORY + "/key"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
  }

  @Test
  void outageIsPermanentAfterTheTimeout() {
    Store store = new VolumeGuard(disk).guardDirectory(DIRECTORY, Duration.ZERO);
    disk.deleteObjects(List.of(PROBE));

    assertThatThrownBy(() -> store.readObject(DIRECTORY + "/key"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThatThrownBy(() -> store.readObject(DIRECTORY + "/key"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNSUPPORTED);
  }

  @Test
  void unmountStaysTransientAfterTheTimeout(@TempDir Path directory) throws IOException {
    assertSecondFailure(directory, ROOT_MOUNT, ErrorCode.STORE_UNAVAILABLE);
  }

  @Test
  void directoryThatIsCreatedAgainIsNoUnmount(@TempDir Path directory) throws IOException {
    assertSecondFailure(
        directory, ROOT_MOUNT + formatMount(directory), ErrorCode.STORE_UNSUPPORTED);
  }

  @Test
  void deletionAfterARemountIsNoUnmount(@TempDir Path directory) throws IOException {
    String mount = " 1 0:1 / /state rw - tmpfs none rw\n";
    Path mountTable = Files.writeString(directory.resolve("mountinfo"), "2" + mount);
    Store store = new VolumeGuard(disk, mountTable).guardDirectory(DIRECTORY, Duration.ZERO);
    byte[] probe = disk.readObject(PROBE);
    disk.deleteObjects(List.of(PROBE));
    Files.writeString(mountTable, "");
    assertThatThrownBy(() -> store.readObject(PROBE))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    disk.putIfAbsent(PROBE, probe);
    Files.writeString(mountTable, "3" + mount);
    assertThat(store.readObject(PROBE)).isEqualTo(probe);

    disk.deleteObjects(List.of(PROBE));

    for (ErrorCode code : List.of(ErrorCode.STORE_UNAVAILABLE, ErrorCode.STORE_UNSUPPORTED)) {
      assertThatThrownBy(() -> store.readObject(PROBE)).hasFieldOrPropertyWithValue("code", code);
    }
  }

  /** Replaces a mount point by an empty directory, and the mount table by {@code laterMounts}. */
  private static void assertSecondFailure(
      Path directory, String laterMounts, ErrorCode expectedCode) throws IOException {
    Path mountPoint = directory.resolve("mount point");
    Path mountTable =
        Files.writeString(directory.resolve("mountinfo"), ROOT_MOUNT + formatMount(directory));
    String uri = Uris.convertToUri(mountPoint.resolve("state"));
    Store store = new VolumeGuard(Stores.create(), mountTable).guardDirectory(uri, Duration.ZERO);
    Files.move(mountPoint, directory.resolve("disk"));
    Files.createDirectory(mountPoint);
    Files.writeString(mountTable, laterMounts);

    assertThatThrownBy(() -> store.readObject(uri + "/key"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThatThrownBy(() -> store.readObject(uri + "/key"))
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }

  private static String formatMount(Path directory) throws IOException {
    return "2 1 8:1 /disk %s/mount\\040point rw - ext4 /dev/sda1 rw\n"
        .formatted(directory.toRealPath());
  }

  @Test
  void forwardsEveryMethodWithADefault() {
    assertThat(ForwardingStore.class.getMethods()).noneMatch(Method::isDefault);
  }
}
