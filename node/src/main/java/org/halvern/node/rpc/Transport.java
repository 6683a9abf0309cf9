package org.halvern.node.rpc;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;

/** The threads and credentials that a node's RPC server and client share. */
public final class Transport implements AutoCloseable {
  /** Names the node a call is meant for, in case another has taken over its port. */
  static final Metadata.Key<String> RECIPIENT =
      Metadata.Key.of("halvern-to", Metadata.ASCII_STRING_MARSHALLER);

  /** Fixed, and enough for 800 Mbit/s at 40 ms; gRPC's own tuning costs a ping on most replies. */
  static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

  /** The shortest interval that gRPC allows. */
  static final int KEEP_ALIVE_SECONDS = 10;

  /** On Linux also how long sent data may go unacknowledged before a connection is given up. */
  static final int KEEP_ALIVE_TIMEOUT_SECONDS = 4;

  final PeerSecurity security;
  final EventLoopGroup eventLoops;
  final ExecutorService virtualThreads = Executors.newVirtualThreadPerTaskExecutor();

  public Transport(PeerSecurity security, int threads) {
    this.security = security;
    ThreadFactory factory = new DefaultThreadFactory("rpc", /* daemon= */ true);
    this.eventLoops =
        Epoll.isAvailable()
            ? new EpollEventLoopGroup(threads, factory)
            : new NioEventLoopGroup(threads, factory);
  }

  static Class<? extends ServerChannel> serverChannelType() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static Class<? extends Channel> channelType() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
  }
}
