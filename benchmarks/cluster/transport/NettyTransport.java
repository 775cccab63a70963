import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Netty at its cheapest: native epoll, pooled direct buffers, file reads on the event loop, and no authentication,
 * timeouts or backpressure. The name is netty-MIN_SENDFILE_KIB.
 */
final class NettyTransport implements TransportComparison.Transport {
    private static final EventLoopGroup EVENT_LOOPS =
            new MultiThreadIoEventLoopGroup(Runtime.getRuntime().availableProcessors(), EpollIoHandler.newFactory());
    private static final ThreadLocal<byte[]> HEAP_BUFFER = ThreadLocal.withInitial(BlockingTransport::takeBuffer);

    private final Map<InetSocketAddress, Channel> channels = new ConcurrentHashMap<>();
    private final int minTransferBytes;

    NettyTransport(String name) {
        minTransferBytes = Integer.parseInt(name.split("-")[1]) << 10;
    }

    @Override
    public void startServer(int port, FileChannel file) throws InterruptedException {
        new ServerBootstrap().group(EVENT_LOOPS).channel(EpollServerSocketChannel.class).childHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new FixedLengthFrameDecoder(8), new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf request) throws IOException {
                        sendSlices(context, file, request.readInt(), request.readInt());
                    }
                });
            }
        }).bind(port).sync();
    }

    private void sendSlices(ChannelHandlerContext context, FileChannel file, int sliceCount, int sliceBytes) throws IOException {
        for (int slice = 0; slice < sliceCount; slice++) {
            long offset = TransportComparison.drawOffset(sliceBytes);
            context.write(context.alloc().ioBuffer(TransportComparison.HEADER_BYTES).writerIndex(TransportComparison.HEADER_BYTES));
            if (sliceBytes >= minTransferBytes) {
                context.write(new DefaultFileRegion(file, offset, sliceBytes) {
                    @Override
                    protected void deallocate() {}
                });
            } else {
                ByteBuf content = context.alloc().ioBuffer(sliceBytes);
                content.writeBytes(file, offset, sliceBytes);
                context.write(content);
            }
        }
        context.writeAndFlush(context.alloc().ioBuffer(1).writeByte(0));
    }

    @Override
    public void fetchSlices(InetSocketAddress peer, int sliceCount, int sliceBytes) throws Exception {
        Channel channel = channels.get(peer);
        if (channel == null) {
            channel = new Bootstrap().group(EVENT_LOOPS).channel(EpollSocketChannel.class)
                    .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(8 << 10, 64 << 10, 256 << 10))
                    .handler(new Receiver()).connect(peer).sync().channel();
            channels.put(peer, channel);
        }
        Receiver receiver = channel.pipeline().get(Receiver.class);
        receiver.remainingBytes = sliceCount * (TransportComparison.HEADER_BYTES + sliceBytes) + 1;
        receiver.completion = new CompletableFuture<>();
        channel.writeAndFlush(channel.alloc().ioBuffer(8).writeInt(sliceCount).writeInt(sliceBytes));
        receiver.completion.get();
    }

    private static final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
        private int remainingBytes;
        private CompletableFuture<Void> completion;

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            remainingBytes -= bytes.readableBytes();
            bytes.readBytes(HEAP_BUFFER.get(), 0, bytes.readableBytes());
            if (remainingBytes == 0) {
                completion.complete(null);
            }
        }
    }
}
