import io.lineal.protocol.Connection;
import io.lineal.protocol.Listener;
import io.lineal.protocol.Secret;
import io.lineal.protocol.TransportSecurity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Lineal's connections. The name is (heap|direct)-BUFFER_KIB-MIN_SENDFILE_KIB-READ_KIB; READ_KIB=0 reads slice by slice. */
final class BlockingTransport implements TransportComparison.Transport {
    private static final TransportSecurity SECURITY = new TransportSecurity(new Secret("0123456789abcdef0123456789abcdef"), null);
    private static final Deque<byte[]> BUFFERS = new ConcurrentLinkedDeque<>();

    private final Map<InetSocketAddress, Connection> connections = new ConcurrentHashMap<>();
    private final int bufferBytes, minTransferBytes, readBytes;
    private final boolean isDirect;
    private final Deque<ByteBuffer> sendBuffers = new ConcurrentLinkedDeque<>();

    BlockingTransport(String name) {
        String[] parts = name.split("-");
        isDirect = parts[0].equals("direct");
        bufferBytes = Integer.parseInt(parts[1]) << 10;
        minTransferBytes = Integer.parseInt(parts[2]) << 10;
        readBytes = Integer.parseInt(parts[3]) << 10;
    }

    @Override
    public void startServer(int port, FileChannel file) {
        Listener.startListening(new InetSocketAddress(port), SECURITY, connection -> {
            while (true) {
                ByteBuffer request = ByteBuffer.wrap(connection.receiveFrame(8));
                sendSlices(connection, file, request.getInt(), request.getInt());
            }
        });
    }

    private void sendSlices(Connection connection, FileChannel file, int sliceCount, int sliceBytes) throws IOException {
        ByteBuffer buffer = Objects.requireNonNullElseGet(sendBuffers.pollFirst(),
                () -> isDirect ? ByteBuffer.allocateDirect(bufferBytes + 1) : ByteBuffer.allocate(bufferBytes + 1));
        for (int slice = 0; slice < sliceCount; slice++) {
            boolean isTransferred = sliceBytes >= minTransferBytes;
            if (!isTransferred && buffer.position() + TransportComparison.HEADER_BYTES + sliceBytes > bufferBytes) {
                flushBuffer(connection, buffer);
            }
            buffer.position(buffer.position() + TransportComparison.HEADER_BYTES);
            if (isTransferred) {
                flushBuffer(connection, buffer);
                connection.transferFile(file, TransportComparison.drawOffset(sliceBytes), sliceBytes);
            } else {
                file.read(buffer.limit(buffer.position() + sliceBytes), TransportComparison.drawOffset(sliceBytes));
                buffer.limit(buffer.capacity());
            }
        }
        buffer.put((byte) 0);
        flushBuffer(connection, buffer);
        sendBuffers.addFirst(buffer);
    }

    @Override
    public void fetchSlices(InetSocketAddress peer, int sliceCount, int sliceBytes) throws IOException {
        Connection connection = connections.get(peer);
        if (connection == null) {
            connections.put(peer, connection = Connection.connectTo(peer, SECURITY, Duration.ofSeconds(30)));
        }
        connection.setReadTimeout(Duration.ofSeconds(30));
        connection.sendFrame(ByteBuffer.allocate(8).putInt(sliceCount).putInt(sliceBytes).array());
        byte[] buffer = takeBuffer();
        if (readBytes == 0) {
            for (int slice = 0; slice < sliceCount; slice++) {
                connection.getInput().readFully(buffer, 0, TransportComparison.HEADER_BYTES);
                connection.getInput().readFully(buffer, 0, sliceBytes);
            }
            connection.getInput().readByte();
        } else {
            for (int remaining = sliceCount * (TransportComparison.HEADER_BYTES + sliceBytes) + 1; remaining > 0; ) {
                int count = connection.getInput().read(buffer, 0, readBytes);
                System.arraycopy(buffer, 0, buffer, readBytes, count);
                remaining -= count;
            }
        }
        BUFFERS.addFirst(buffer);
    }

    private static void flushBuffer(Connection connection, ByteBuffer buffer) throws IOException {
        connection.sendBuffer(buffer.flip());
        buffer.clear();
    }

    static byte[] takeBuffer() {
        byte[] buffer = BUFFERS.poll();
        return buffer != null ? buffer : new byte[520 << 10];
    }
}
