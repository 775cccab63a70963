package io.lineal.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.FileDeletes;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SplitManifest;
import io.lineal.core.type.DataType;
import io.lineal.format.splits.ManifestFormat;
import io.lineal.format.splits.SplitCursor;
import io.lineal.format.splits.SplitReader;
import io.lineal.storage.MemoryStore;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitReaderTest {
  private static final String DIRECTORY_URI = "s3://bucket/splits/job";

  private final MemoryStore store = new MemoryStore();
  private final AtomicLong readByteCount = new AtomicLong();
  private final SplitReader reader =
      new SplitReader(
          (uri, version, offset, target) -> {
            readByteCount.addAndGet(target.remaining());
            store.readRange(uri, version, offset, target);
          },
          DIRECTORY_URI);

  @Test
  void returnsTheFilesAndDeleteGroupsThatWereStored() {
    List<InputFile> files = createFiles(3000);
    DeleteGroup group =
        new DeleteGroup(List.of(1), List.of(new DeleteFile("s3://b/d", 1, 2, 3, null)));
    SplitManifest manifest =
        storeManifest(FileList.encodeFiles(files).withDeleteGroups(Map.of(7, group)));

    SplitCursor cursor = reader.openCursor(manifest);

    assertThat(reader.streamFiles(manifest).toList()).isEqualTo(files);
    assertThat(IntStream.range(0, files.size()).mapToObj(cursor::getFile).toList())
        .isEqualTo(files);
    assertThat(cursor.getDeleteGroup(7)).isEqualTo(group);
  }

  @Test
  void readsOnlyTheBlockAtAnOffset() {
    List<InputFile> files = createFiles(50_000);
    SplitManifest manifest = storeManifest(FileList.encodeFiles(files));
    SplitCursor cursor = reader.openCursor(manifest);
    int firstIndex = 100 * FileList.BLOCK_FILE_COUNT;
    long blockOffset = files.stream().limit(firstIndex).mapToLong(InputFile::size).sum();

    assertThat(cursor.findBlockStart(blockOffset - 1).fileIndex()).isLessThan(firstIndex);
    assertThat(cursor.findBlockStart(blockOffset))
        .isEqualTo(new SplitCursor.Position(firstIndex, blockOffset));
    assertThat(cursor.getFile(firstIndex + 5)).isEqualTo(files.get(firstIndex + 5));
    assertThat(readByteCount.get() * 50)
        .isLessThan(store.findObject(manifest.resolveUri(DIRECTORY_URI)).size());
  }

  private SplitManifest storeManifest(FileList files) {
    ManifestFormat.EncodedManifest encoded = ManifestFormat.encodeManifest(files);
    store.putObject(encoded.manifest().resolveUri(DIRECTORY_URI), encoded.content());
    return encoded.manifest();
  }

  /** Has absent and NULL values, and names that differ within a multibyte character. */
  private static List<InputFile> createFiles(int fileCount) {
    Random random = new Random(5);
    List<Map<String, Expression.Literal>> partitions =
        List.of(
            Map.of(),
            Map.of("day", new Expression.Literal("17", DataType.DATE)),
            Map.of(
                "day",
                new Expression.Literal(null, DataType.DATE),
                "city",
                new Expression.Literal("", DataType.STRING)));
    return IntStream.range(0, fileCount)
        .mapToObj(
            index ->
                new InputFile(
                    "s3://bucket/" + (char) random.nextInt('ä', 'ü') + random.nextLong(),
                    random.nextInt(4) == 0 ? 0 : random.nextLong(1L << 34),
                    random.nextBoolean() ? null : "v" + random.nextInt(3),
                    partitions.get(random.nextInt(3)),
                    random.nextInt(10) > 0
                        ? null
                        : new FileDeletes(null, index, List.of(), List.of(7))))
        .toList();
  }
}
