package io.lineal.connect.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Lets only a leader have connections. A gRPC client would keep one to a standby for all its
 * retries, whereas after a closed one it tries the next address of its host name.
 */
final class LeaderGate extends ChannelInboundHandlerAdapter {
  private final BooleanSupplier leadership;
  private final Set<Channel> connections = ConcurrentHashMap.newKeySet();

  LeaderGate(BooleanSupplier leadership) {
    this.leadership = leadership;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel connection = (Channel) message;
    if (!leadership.getAsBoolean()) {
      connection.unsafe().closeForcibly();
      return;
    }
    context.fireChannelRead(connection);
    connections.add(connection);
    connection.closeFuture().addListener(_ -> connections.remove(connection));
  }

  /** Closes the sockets without HTTP/2's graceful shutdown, which would wait for open streams. */
  void closeConnectionsOfStandby() {
    if (!leadership.getAsBoolean()) {
      connections.stream()
          .filter(Channel::isRegistered)
          .forEach(
              connection ->
                  connection
                      .eventLoop()
                      .execute(() -> connection.unsafe().close(connection.voidPromise())));
    }
  }
}
