package org.halvern.node.rpc;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.InternalNettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.halvern.node.config.NodeConfig;

/** The channel to one other node, which connects on first use and again after any failure. */
final class Connection {
  private static final long REDIAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int CONNECT_TIMEOUT_MILLIS = 2500;

  private final NodeConfig node;
  private final ManagedChannel channel;
  private volatile long lastDialNanos = System.nanoTime();

  Connection(Transport transport, NodeConfig node) {
    this.node = node;
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(
                node.host().address(), node.rpcPort(), transport.security.channelCredentials())
            .channelType(Transport.channelType())
            .eventLoopGroup(transport.eventLoops)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .directExecutor()
            .offloadExecutor(transport.virtualThreads)
            .proxyDetector(_ -> null)
            .disableRetry()
            .disableServiceConfigLookUp()
            .idleTimeout(365, TimeUnit.DAYS)
            .flowControlWindow(Transport.FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(RpcMethod.MAX_MESSAGE_BYTES)
            .keepAliveTime(Transport.KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(Transport.KEEP_ALIVE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    // Under TLS the certificate must then be that node's own, not just any on its host.
    InternalNettyChannelBuilder.disableCheckAuthority(builder);
    builder.overrideAuthority(node.name());
    InternalNettyChannelBuilder.setStatsEnabled(builder, false);
    InternalNettyChannelBuilder.setTracingEnabled(builder, false);
    this.channel = builder.build();
  }

  boolean leadsTo(NodeConfig other) {
    return node.rpcPort() == other.rpcPort() && node.host().equals(other.host());
  }

  /**
   * After a failed dial gRPC fails calls without trying, for up to two minutes. Going idle forgets
   * that, so the next call dials afresh and finds a node that has just come back.
   */
  ManagedChannel channel() {
    if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      long now = System.nanoTime();
      if (now - lastDialNanos > REDIAL_GAP_NANOS) {
        lastDialNanos = now;
        channel.enterIdle();
      }
    }
    return channel;
  }

  void close() {
    channel.shutdownNow();
  }
}
