package io.lineal.table.iceberg;

import io.lineal.format.avro.AvroSnappyCodec;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.jspecify.annotations.Nullable;

/** Gives Iceberg access to manifests, each read or written whole in one request. */
public final class StoreFileIO implements FileIO {
  static {
    AvroSnappyCodec.registerCodec();
  }

  private final Store store;
  private final Relocation relocation;
  private final boolean cachesManifests;

  public StoreFileIO(Store store) {
    this(store, Relocation.NONE, false);
  }

  public StoreFileIO(Store store, Relocation relocation, boolean cachesManifests) {
    this.cachesManifests = cachesManifests;
    this.store = store;
    this.relocation = relocation;
  }

  @Override
  public InputFile newInputFile(String location) {
    byte[] content = readFile(location);
    if (AvroContainer.hasMagic(content)) {
      AvroContainer.countRecords(relocation.resolveUri(location), content);
    } else {
      MetadataChecksum.verifyChecksum(relocation.resolveUri(location), content);
    }
    return new InMemoryInputFile(location, content);
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    if (manifest.keyMetadata() != null) {
      throw IcebergErrors.createUnsupportedException(manifest.path(), "is encrypted");
    }
    String uri = relocation.resolveUri(manifest.path());
    return new InMemoryInputFile(
        manifest.path(),
        cachesManifests
            ? ManifestCache.readManifest(uri, manifest, () -> readManifest(uri, manifest))
            : readManifest(uri, manifest));
  }

  /** Finds a truncation between blocks. Tools that rewrite paths leave a wrong length only. */
  private byte[] readManifest(String uri, ManifestFile manifest) {
    byte[] content = readFile(manifest.path());
    long entryCount = AvroContainer.countRecords(uri, content);
    Integer added = manifest.addedFilesCount();
    Integer existing = manifest.existingFilesCount();
    Integer deleted = manifest.deletedFilesCount();
    boolean isComplete =
        (added == null || existing == null || deleted == null)
            ? content.length >= manifest.length()
            : entryCount >= (long) added + existing + deleted;
    if (!isComplete) {
      throw AvroContainer.createDamageException(
          uri,
          "has %d entries in %d bytes, but its manifest list gives %s added, %s existing and %s deleted entries in %d bytes"
              .formatted(entryCount, content.length, added, existing, deleted, manifest.length()));
    }
    return content;
  }

  byte[] readFile(String location) {
    String uri = relocation.resolveUri(location);
    byte[] content = StoreErrors.<byte @Nullable []>fetchResult(uri, () -> store.readObject(uri));
    if (content == null) {
      throw new ObjectChangedException(
          "Table metadata file %s does not exist; its snapshot was expired or the file was deleted"
              .formatted(uri));
    }
    return content;
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new StoreOutputFile(location);
  }

  /** Does nothing: files that a commit does not use are left to the job's cleanup (F30). */
  @Override
  public void deleteFile(String location) {}

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  private final class StoreOutputFile implements OutputFile {
    private final String location;

    StoreOutputFile(String location) {
      this.location = location;
    }

    @Override
    public PositionOutputStream create() {
      return new UploadStream(Uris.normalizeUri(location));
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public String location() {
      return location;
    }

    @Override
    public InputFile toInputFile() {
      return newInputFile(location);
    }
  }

  private final class UploadStream extends PositionOutputStream {
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private final String location;
    private boolean stored;

    UploadStream(String location) {
      this.location = location;
    }

    @Override
    public long getPos() {
      return content.size();
    }

    @Override
    public void write(int value) {
      content.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
    }

    @Override
    public void close() {
      if (!stored) {
        byte[] bytes = content.toByteArray();
        if (AvroContainer.hasMagic(bytes)) {
          AvroContainer.embedChecksum(location, bytes);
        }
        List<ByteBuffer> buffers = List.of(ByteBuffer.wrap(bytes));
        StoreErrors.runRequest(location, () -> store.putObject(location, buffers));
        stored = true;
      }
    }
  }
}
