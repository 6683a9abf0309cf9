package org.halvern.replication.ratis;

import static org.halvern.replication.TestGroup.await;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Ratis with none of our workarounds: member "a" of three, whose peers agree to everything. */
public final class BareRatis implements AutoCloseable {
  static final int ELECTION_TIMEOUT_MILLIS = 1200;
  static final int SEGMENT_BYTES = 1024;

  /** Runs before a peer answers. It may block, or throw as a broken link would. */
  interface Link {
    void cross() throws IOException;
  }

  /** Ratis instantiates this by its class name. */
  public static final class Type implements RpcType, ServerFactory {
    private BareRatis owner;

    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      owner = parameters.getNonNull("test", BareRatis.class);
      return this;
    }

    @Override
    public RpcType getRpcType() {
      return this;
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return owner.peers();
    }
  }

  final RaftGroupId group = RaftGroupId.valueOf(UUID.randomUUID());
  final RaftServer server;
  final RaftServer.Division division;
  volatile Link link;

  BareRatis(Path folder, Link link) throws IOException {
    this.link = link;
    RaftProperties settings = new RaftProperties();
    RaftConfigKeys.Rpc.setType(settings, new Type());
    RaftServerConfigKeys.setStorageDir(settings, List.of(folder.toFile()));
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(100));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, millis(200));
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(settings, false);
    RaftServerConfigKeys.Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(SEGMENT_BYTES));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(settings, 1);
    RaftServerConfigKeys.Log.setPreallocatedSize(settings, SizeInBytes.valueOf(SEGMENT_BYTES));
    Parameters parameters = new Parameters();
    parameters.put("test", this, BareRatis.class);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf("a"))
            .setGroup(
                RaftGroup.valueOf(group, Stream.of("a", "b", "c").map(RaftPeers::of).toList()))
            .setProperties(settings)
            .setParameters(parameters)
            .setStateMachine(new BaseStateMachine())
            .build();
    division = server.getDivision(group);
    server.start();
  }

  static BareRatis leader(Path folder) throws IOException {
    BareRatis ratis = new BareRatis(folder, () -> {});
    await("it leads", ratis.division.getInfo()::isLeaderReady);
    return ratis;
  }

  static Link broken() {
    return () -> {
      throw new IOException("the link is broken");
    };
  }

  /** The header of a request from "b". */
  RaftRpcRequestProto fromPeer() {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8("b"))
        .setReplyId(ByteString.copyFromUtf8("a"))
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(group.toByteString()))
        .build();
  }

  /** Does not wait for the outcome. */
  void propose() throws IOException {
    var _ =
        server.submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(ClientId.randomId())
                .setServerId(server.getId())
                .setGroupId(group)
                .setCallId(CallId.getAndIncrement())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf("note"))
                .build());
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private RaftServerRpc peers() {
    return (RaftServerRpc)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftServerRpc.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "requestVote" -> grant((RequestVoteRequestProto) arguments[0]);
                  case "appendEntries" -> take((AppendEntriesRequestProto) arguments[0]);
                  case "getRpcType" -> new Type();
                  default -> null;
                });
  }

  private RequestVoteReplyProto grant(RequestVoteRequestProto request) throws IOException {
    link.cross();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(success(request.getServerRequest()))
        .setTerm(request.getCandidateTerm())
        .build();
  }

  private AppendEntriesReplyProto take(AppendEntriesRequestProto request) throws IOException {
    link.cross();
    long last = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(success(request.getServerRequest()))
        .setTerm(request.getLeaderTerm())
        .setNextIndex(last + request.getEntriesCount() + 1)
        .setMatchIndex(last + request.getEntriesCount())
        .build();
  }

  private static RaftRpcReplyProto success(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder().setReplyId(request.getReplyId()).setSuccess(true).build();
  }

  private static TimeDuration millis(int millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
