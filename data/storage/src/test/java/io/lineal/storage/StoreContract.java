package io.lineal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The behavior of every {@link Store}. */
abstract class StoreContract {
  Store store;
  String root;

  static List<ByteBuffer> wrapText(String... parts) {
    return Arrays.stream(parts)
        .map(part -> ByteBuffer.wrap(part.getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  @Test
  void readsWhatWasWritten() {
    String uri = root + "/a b/ü+%20=&.bin";
    List<ByteBuffer> content =
        List.of(
            ByteBuffer.wrap(new byte[] {9, 1, 2}).position(1),
            ByteBuffer.allocate(0),
            ByteBuffer.allocateDirect(1).put(0, (byte) 3));
    store.putObject(uri, content);

    assertThat(store.readObject(uri)).containsExactly(1, 2, 3);
    assertThat(content.getFirst().position()).isEqualTo(1);
    assertThat(store.listObjects(root)).extracting(Store.ObjectInfo::uri).containsExactly(uri);
    for (ByteBuffer target :
        List.of(ByteBuffer.allocate(4).slice(1, 3), ByteBuffer.allocateDirect(3))) {
      store.readRange(uri, store.listObjects(root).getFirst().version(), 1, target.position(1));
      assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(new byte[] {0, 2, 3}));
    }
  }

  @Test
  void pendingWriteAppliesOnlyIfItIsCompletedBeforeItsRevocation() {
    store.putObject(root + "/staged/a +ü", wrapText("rows"));
    Store.PendingWrite copy = store.prepareCopy(root + "/staged/a +ü", root + "/out/copy");
    Store.PendingWrite repetition = store.prepareCopy(root + "/staged/a +ü", root + "/out/copy");
    Store.PendingWrite empty = store.prepareWrite(root + "/out/empty", new byte[0]);
    Store.PendingWrite revoked = store.prepareWrite(root + "/out/revoked", new byte[1]);
    assertThat(store.findObject(copy.uri())).isNull();

    List.of(copy, repetition, empty).forEach(store::completeWrite);
    List.of(copy, revoked, revoked).forEach(store::revokeWrite);

    assertThatThrownBy(() -> store.completeWrite(revoked))
        .isInstanceOf(ObjectChangedException.class);
    assertThat(store.listObjects(root + "/out"))
        .extracting(Store.ObjectInfo::uri)
        .containsExactly(copy.uri(), empty.uri());
    assertThat(store.readObject(copy.uri())).asString(StandardCharsets.UTF_8).isEqualTo("rows");
    assertThat(store.readObject(empty.uri())).isEmpty();
  }

  @Test
  void storesEmptyAndLargeObjects() {
    byte[] content = new byte[3_000_001];
    new Random(1).nextBytes(content);
    store.putObject(root + "/large", List.of(ByteBuffer.wrap(content)));
    store.putObject(root + "/empty", List.of());

    assertThat(store.readObject(root + "/large")).isEqualTo(content);
    assertThat(store.readObject(root + "/empty")).isEmpty();
  }

  @Test
  void putIfVersionReplacesOnlyTheExpectedVersion() {
    String uri = root + "/hint";
    store.putObject(uri, wrapText("1"));
    String version = store.findObject(uri).version();

    assertThat(store.putIfVersion(uri, version, new byte[] {2, 2})).isTrue();
    assertThat(store.putIfVersion(uri, version, new byte[] {3})).isFalse();
    assertThat(store.readObject(uri)).containsExactly(2, 2);
  }

  @Test
  void missingObjectIsNotAnError() {
    store.putObject(root + "/directory/file", wrapText("x"));

    for (String uri : List.of(root + "/missing", root + "/directory/file/child")) {
      assertThat(store.readObject(uri)).isNull();
      assertThat(store.findObject(uri)).isNull();
      assertThat(store.listObjects(uri)).isEmpty();
    }
    assertThat(store.findObject(root + "/directory")).isNull();
    store.deleteObjects(List.of(root + "/missing"));
  }

  @Test
  void rangeReadDetectsEveryChange() {
    String uri = root + "/file";
    store.putObject(uri, wrapText("old"));
    String version = store.findObject(uri).version();
    store.putObject(uri, wrapText("newer"));

    assertThatThrownBy(() -> store.readRange(uri, version, 0, ByteBuffer.allocate(1)))
        .isInstanceOf(ObjectChangedException.class)
        .hasMessageContaining("version");
    assertThatThrownBy(() -> store.readRange(uri, null, 3, ByteBuffer.allocate(3)))
        .isInstanceOf(ObjectChangedException.class)
        .hasMessageContaining("shorter");
    assertThatThrownBy(() -> store.readRange(uri, null, 9, ByteBuffer.allocate(3)))
        .isInstanceOf(ObjectChangedException.class)
        .hasMessageContaining("shorter");
    assertThatThrownBy(() -> store.readRange(uri + "2", null, 0, ByteBuffer.allocate(1)))
        .isInstanceOf(ObjectChangedException.class)
        .hasMessageContaining("exists");
  }

  @Test
  void exactlyOneConcurrentWriterClaimsAKey() {
    ConditionalWrites.verifyPutIfAbsent(store, root);
    for (int key = 0; key < 5; key++) {
      String uri = root + "/new/" + key;
      List<Boolean> outcomes =
          IntStream.range(0, 8)
              .boxed()
              .gather(
                  Gatherers.mapConcurrent(
                      8,
                      writer ->
                          ConditionalWrites.claimKey(store, uri, new byte[] {writer.byteValue()})))
              .toList();

      assertThat(outcomes).containsOnlyOnce(true);
      assertThat(store.readObject(uri)).containsExactly(outcomes.indexOf(true));
    }
  }

  @Test
  void listsOnlyTheDirectoryAndInOrder() {
    Stream.of("d/b", "d/a/2", "d/a/1", "d/c/e/3", "d2/x", "d.txt")
        .forEach(name -> store.putObject(root + "/" + name, wrapText("x")));

    assertThat(store.listObjects(root + "/d"))
        .extracting(object -> object.uri().substring(root.length()))
        .containsExactly("/d/a/1", "/d/a/2", "/d/b", "/d/c/e/3");
    Store.DirectoryListing listing = store.listDirectory(root + "/d/");
    assertThat(listing.objects()).extracting(Store.ObjectInfo::uri).containsExactly(root + "/d/b");
    assertThat(listing.directoryUris()).containsExactly(root + "/d/a", root + "/d/c");

    store.deleteObjects(
        store.listObjects(root + "/d").stream().map(Store.ObjectInfo::uri).toList());
    assertThat(store.listObjects(root)).hasSize(2);
  }
}
