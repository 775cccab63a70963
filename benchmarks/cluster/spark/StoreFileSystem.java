import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileRange;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/**
 * Gives Spark Lineal's S3 client, so that both engines address the same sharded bucket at the same cost per request.
 * As in Hadoop's S3A, column chunks are read with concurrent ranged GETs. A file is written with one PUT.
 */
public class StoreFileSystem extends FileSystem {
    static final Store STORE = Stores.create();

    private URI bucketUri;

    @Override
    public void initialize(URI uri, Configuration configuration) throws IOException {
        super.initialize(uri, configuration);
        bucketUri = URI.create("s3://" + uri.getAuthority());
    }

    @Override
    public URI getUri() {
        return bucketUri;
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return new FSDataInputStream(new RangeInputStream(path.toString(), getFileStatus(path).getLen()));
    }

    @Override
    public FSDataOutputStream create(Path path, FsPermission permission, boolean overwrite, int bufferSize,
            short replication, long blockSize, Progressable progress) {
        return new FSDataOutputStream(new UploadStream(path.toString()), statistics);
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        Store.ObjectInfo object = STORE.findObject(path.toString());
        if (object != null) {
            return describeObject(object);
        }
        if (listStatus(path).length == 0) {
            throw new FileNotFoundException(path.toString());
        }
        return describeDirectory(path.toString());
    }

    @Override
    public FileStatus[] listStatus(Path path) {
        Store.ObjectInfo object = STORE.findObject(path.toString());
        if (object != null) {
            return new FileStatus[] {describeObject(object)};
        }
        Store.DirectoryListing listing = STORE.listDirectory(path.toString());
        return Stream.concat(listing.objects().stream().map(StoreFileSystem::describeObject),
                listing.directoryUris().stream().map(StoreFileSystem::describeDirectory)).toArray(FileStatus[]::new);
    }

    @Override
    public boolean delete(Path path, boolean recursive) {
        STORE.deleteObjects(STORE.listObjects(path.toString()).stream().map(Store.ObjectInfo::uri).toList());
        return true;
    }

    @Override
    public boolean mkdirs(Path path, FsPermission permission) {
        return true;
    }

    @Override
    public Path getWorkingDirectory() {
        return new Path(bucketUri + "/");
    }

    @Override
    public void setWorkingDirectory(Path path) {
        throw new UnsupportedOperationException("setWorkingDirectory");
    }

    @Override
    public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) {
        throw new UnsupportedOperationException("append");
    }

    @Override
    public boolean rename(Path source, Path target) {
        throw new UnsupportedOperationException("rename");
    }

    private static FileStatus describeObject(Store.ObjectInfo object) {
        return new FileStatus(object.size(), false, 1, 128 << 20, object.modifiedTimeMillis(), new Path(object.uri()));
    }

    private static FileStatus describeDirectory(String uri) {
        return new FileStatus(0, true, 1, 0, 0, new Path(uri));
    }

    private static final class RangeInputStream extends FSInputStream {
        private static final int READ_AHEAD_BYTES = 64 << 10;

        private final String uri;
        private final long size;
        private long position;
        private long bufferOffset;
        private byte[] buffer = new byte[0];

        RangeInputStream(String uri, long size) {
            this.uri = uri;
            this.size = size;
        }

        @Override
        public int read() {
            byte[] value = new byte[1];
            return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            if (position >= size) {
                return -1;
            }
            if (position < bufferOffset || position >= bufferOffset + buffer.length) {
                // The first read of a Parquet file, at its end, also loads the footer.
                bufferOffset = Math.max(0, Math.min(position, size - READ_AHEAD_BYTES));
                buffer = new byte[(int) Math.min(Math.max(length, READ_AHEAD_BYTES), size - bufferOffset)];
                STORE.readRange(uri, null, bufferOffset, ByteBuffer.wrap(buffer));
            }
            int count = (int) Math.min(length, bufferOffset + buffer.length - position);
            System.arraycopy(buffer, (int) (position - bufferOffset), target, offset, count);
            position += count;
            return count;
        }

        @Override
        public void readVectored(List<? extends FileRange> ranges, IntFunction<ByteBuffer> allocator) {
            for (FileRange range : ranges) {
                ByteBuffer target = allocator.apply(range.getLength());
                range.setData(CompletableFuture.supplyAsync(() -> {
                    STORE.readRange(uri, null, range.getOffset(), target);
                    return target.flip();
                }, Thread::startVirtualThread));
            }
        }

        @Override
        public void readVectored(List<? extends FileRange> ranges, IntFunction<ByteBuffer> allocator, Consumer<ByteBuffer> release) {
            readVectored(ranges, allocator);
        }

        @Override
        public void seek(long newPosition) {
            position = newPosition;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public boolean seekToNewSource(long newPosition) {
            return false;
        }
    }

    private static final class UploadStream extends OutputStream {
        private static final int BLOCK_BYTES = 256 << 10;

        private final String uri;
        private final List<ByteBuffer> blocks = new ArrayList<>();
        private boolean isClosed;

        UploadStream(String uri) {
            this.uri = uri;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            if (blocks.isEmpty() || blocks.getLast().remaining() < length) {
                blocks.add(ByteBuffer.allocate(Math.max(length, BLOCK_BYTES)));
            }
            blocks.getLast().put(bytes, offset, length);
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                STORE.putObject(uri, blocks.stream().map(ByteBuffer::flip).toList());
            }
        }
    }
}
