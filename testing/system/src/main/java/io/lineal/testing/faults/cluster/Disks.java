package io.lineal.testing.faults.cluster;

import io.lineal.storage.StoreMetrics;
import io.lineal.storage.Uris;
import io.lineal.storage.file.FileStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** File operations on directories that a running process changes at the same time. */
public final class Disks {
  private Disks() {}

  static List<Path> listFiles(Path directory) {
    return new FileStore(new StoreMetrics())
        .listObjects(Uris.convertToUri(directory)).stream()
            .map(object -> Uris.convertToPath(object.uri()))
            .toList();
  }

  static void deleteFiles(Path directory) throws IOException {
    for (Path file : listFiles(directory)) {
      Files.deleteIfExists(file);
    }
  }

  /** Returns the files and directories in {@code directory}, which may be missing. */
  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  public static void copyFiles(Path source, Path destination) throws IOException {
    for (Path file : listFiles(source)) {
      Path copy = destination.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      try {
        Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
      } catch (NoSuchFileException _) {
        // Its owner has deleted it.
      }
    }
  }

  /** Deletes, truncates or overwrites a file in place, so that open descriptors see the damage. */
  static void damageFile(Path file, SplittableRandom random) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long size = channel.size();
      switch (random.nextInt(4)) {
        case 0 -> Files.delete(file);
        case 1 -> channel.truncate(random.nextLong(size + 1));
        default -> {
          for (int count = 0; count < 8 && size > 0; count++) {
            channel.write(
                ByteBuffer.wrap(new byte[] {(byte) random.nextInt()}), random.nextLong(size));
          }
        }
      }
    } catch (NoSuchFileException _) {
      // Its owner has deleted it.
    }
  }
}
