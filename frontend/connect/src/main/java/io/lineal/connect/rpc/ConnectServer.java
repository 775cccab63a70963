package io.lineal.connect.rpc;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.lineal.connect.execution.Operations;
import io.lineal.connect.session.SessionStore;
import io.lineal.coordinator.Coordinator;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.rpc.Addresses;
import io.lineal.rpc.TransportSecurity;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The Spark Connect port of a coordinator. */
public final class ConnectServer implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  /** Parsing and translation recurse over a plan. */
  private static final long STACK_SIZE = 64L << 20;

  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("connect-", 0).daemon().stackSize(STACK_SIZE).factory());
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("connect-timer").daemon().factory());
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          2,
          Thread.ofPlatform().name("connect-io-", 0).daemon().factory(),
          NioIoHandler.newFactory());
  private final Server server;

  /**
   * Binds {@code address}.
   *
   * @param security that of the HTTP API
   * @param defaultWarehouse for sessions that set none
   */
  public ConnectServer(
      Coordinator coordinator,
      String stateUri,
      InetSocketAddress address,
      TransportSecurity security,
      @Nullable String defaultWarehouse) {
    security.checkBindAddress(address);
    SessionStore sessions =
        new SessionStore(
            coordinator.getStore(),
            new StateLayout(stateUri),
            coordinator.getJobService(),
            defaultWarehouse,
            InstantSource.system());
    LeaderGate gate = new LeaderGate(coordinator::isLeader);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .bossEventLoopGroup(eventLoops)
            .workerEventLoopGroup(eventLoops)
            .channelFactory(
                () -> {
                  NioServerSocketChannel channel = new NioServerSocketChannel();
                  channel.pipeline().addFirst(gate);
                  return channel;
                })
            .executor(executor)
            .maxInboundMessageSize(MAX_REQUEST_BYTES)
            // Clients ping every minute. The server's pings end the streams of a vanished client,
            // and keep a load balancer from closing the connection of a request without responses.
            .permitKeepAliveTime(5, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .keepAliveTime(10, TimeUnit.SECONDS)
            .keepAliveTimeout(5, TimeUnit.MINUTES)
            .handshakeTimeout(20, TimeUnit.SECONDS)
            .intercept(new TokenCheck(coordinator.getClientTokens()))
            .addService(
                new ConnectService(sessions, new Operations(coordinator.getJobService()), executor)
                    .createDefinition());
    SSLContext tls = security.tls();
    if (tls != null) {
      builder.sslContext(adaptTlsContext(tls));
    }
    server = builder.build();
    try {
      server.start();
    } catch (IOException e) {
      close();
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot listen for Spark Connect on %s: %s"
              .formatted(
                  Addresses.formatAddress(address),
                  Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
    var _ =
        timers.scheduleWithFixedDelay(
            gate::closeConnectionsOfStandby, 0, 200, TimeUnit.MILLISECONDS);
    var _ =
        timers.scheduleWithFixedDelay(
            () -> {
              if (coordinator.isLeader()) {
                Threads.runLoggingFailure(sessions::deleteIdleSessions);
              }
            },
            1,
            30,
            TimeUnit.MINUTES);
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.shutdownNow();
    timers.shutdownNow();
    var _ =
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).addListener(_ -> executor.shutdown());
  }

  private static JdkSslContext adaptTlsContext(SSLContext tls) {
    return new JdkSslContext(
        tls,
        false,
        null,
        IdentityCipherSuiteFilter.INSTANCE,
        new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            ApplicationProtocolNames.HTTP_2),
        ClientAuth.NONE,
        new String[] {"TLSv1.3"},
        false);
  }
}
