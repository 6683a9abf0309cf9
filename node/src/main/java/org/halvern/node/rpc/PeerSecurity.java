package org.halvern.node.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Optional;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.InsecureChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.InsecureServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.TlsChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.TlsServerCredentials;
import org.halvern.node.auth.TlsMaterial;

/** How nodes prove to each other who they are. */
public sealed interface PeerSecurity {
  ServerCredentials serverCredentials();

  ChannelCredentials channelCredentials();

  /** Adds to an outgoing call whatever its connection does not already prove. */
  void identify(Metadata headers);

  /** The name of the calling node; empty if it has proved none. */
  Optional<String> callerName(Attributes connection, Metadata headers);

  /** For loopback only: whoever knows the cluster's secret is believed about its name. */
  final class SharedSecret implements PeerSecurity {
    private static final Metadata.Key<String> CALLER =
        Metadata.Key.of("halvern-caller", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> SECRET =
        Metadata.Key.of("halvern-secret", Metadata.ASCII_STRING_MARSHALLER);

    private final String self;
    private final String secret;

    public SharedSecret(String self, String secret) {
      this.self = self;
      this.secret = secret;
    }

    @Override
    public ServerCredentials serverCredentials() {
      return InsecureServerCredentials.create();
    }

    @Override
    public ChannelCredentials channelCredentials() {
      return InsecureChannelCredentials.create();
    }

    @Override
    public void identify(Metadata headers) {
      headers.put(CALLER, self);
      headers.put(SECRET, secret);
    }

    @Override
    public Optional<String> callerName(Attributes connection, Metadata headers) {
      String shown = headers.get(SECRET);
      return shown != null && MessageDigest.isEqual(shown.getBytes(UTF_8), secret.getBytes(UTF_8))
          ? Optional.ofNullable(headers.get(CALLER))
          : Optional.empty();
    }
  }

  /**
   * Both ends show a certificate from the cluster's authority, with the subject {@code CN=NODE}.
   */
  record MutualTls(TlsMaterial material) implements PeerSecurity {
    private static final String COMMON_NAME = "CN=";

    @Override
    public ServerCredentials serverCredentials() {
      return TlsServerCredentials.newBuilder()
          .keyManager(material.keyManager())
          .trustManager(material.trustManager())
          .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
          .build();
    }

    @Override
    public ChannelCredentials channelCredentials() {
      return TlsChannelCredentials.newBuilder()
          .keyManager(material.keyManager())
          .trustManager(material.trustManager())
          .build();
    }

    @Override
    public void identify(Metadata headers) {}

    @Override
    public Optional<String> callerName(Attributes connection, Metadata headers) {
      SSLSession session = connection.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
      try {
        String subject = session == null ? "" : session.getPeerPrincipal().getName();
        return subject.startsWith(COMMON_NAME)
            ? Optional.of(subject.substring(COMMON_NAME.length()))
            : Optional.empty();
      } catch (SSLPeerUnverifiedException e) {
        return Optional.empty();
      }
    }
  }
}
