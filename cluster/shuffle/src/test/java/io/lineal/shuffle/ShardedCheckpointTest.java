package io.lineal.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.transport.store.Checkpoints;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.UploadListener;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.ObjectLocation;
import io.lineal.storage.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardedCheckpointTest {
  private static final String DIRECTORY_URI = "s3://bucket/checkpoints";
  private static final UploadListener URGENT =
      new UploadListener() {
        @Override
        public void beforeDiskRead() {}

        @Override
        public boolean isUrgent() {
          return true;
        }
      };

  /** The first server of every object is busy. */
  private static final class ShardedStore extends ForwardingStore {
    ShardedStore() {
      super(new MemoryStore());
    }

    @Override
    public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
      putObject(candidateUris.getLast(), content);
      return candidateUris.getLast();
    }

    @Override
    public ObjectLocation locateObject(String uri) {
      return ObjectLocation.createForShard(uri.hashCode() & 1, 2);
    }
  }

  @TempDir Path directory;
  private final Store store = new ShardedStore();
  private final Checkpoints checkpoints = new Checkpoints(store, List.of(DIRECTORY_URI), 100_000);
  private ShuffleFixture fixture;
  private LocalSegment segment;

  @BeforeEach
  void writeSegment() {
    fixture = new ShuffleFixture(directory, List.of(DataType.BIGINT), 1, 1);
    Column values = new LongColumn(20_000, new Random(1).longs(20_000).toArray(), null);
    List<Page> pages = List.of(new Page(20_000, new Column[] {values}));
    segment =
        fixture.writeSegment(fixture.startNode(), new TaskRange(0, 1), 64 << 20, pages, _ -> 0);
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @Test
  void checkpointOnTheSecondServerIsRestored() throws IOException {
    checkpoints.writeCheckpoint(segment, URGENT);

    assertThat(listUris()).hasSize(2).noneMatch(uri -> uri.endsWith(".segment"));
    assertThat(Files.mismatch(restoreSegment().getFile(), segment.getFile())).isEqualTo(-1);
  }

  @Test
  void backgroundUploadKeepsTheFirstName() {
    checkpoints.writeCheckpoint(segment, () -> {});

    assertThat(listUris()).hasSize(2).allMatch(uri -> uri.endsWith(".segment"));
  }

  @Test
  void laterUploadsReplaceADamagedObjectOfEitherName() throws IOException {
    checkpoints.writeCheckpoint(segment, URGENT);
    for (LocalSegment holder : List.of(segment, restoreSegment())) {
      listUris().forEach(uri -> store.putObject(uri, List.of(ByteBuffer.allocate(100_000))));
      assertThat(checkpoints.detectDamage(segment.getId())).isTrue();

      checkpoints.writeCheckpoint(holder, URGENT);

      assertThat(checkpoints.detectDamage(segment.getId())).isFalse();
    }
  }

  @Test
  void checkpointWithoutEitherObjectIsDamaged() {
    assertThat(checkpoints.detectDamage(segment.getId())).isTrue();
  }

  private LocalSegment restoreSegment() throws IOException {
    ShuffleNode node = fixture.startNode();
    checkpoints.restoreSegment(segment.getId(), node.segments);
    return node.segments.findSegment(segment.getId());
  }

  private List<String> listUris() {
    return store.listObjects(DIRECTORY_URI).stream().map(Store.ObjectInfo::uri).toList();
  }
}
