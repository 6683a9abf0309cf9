package org.halvern.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.halvern.node.ThisRelease;
import org.halvern.replication.peers.Peers;
import org.halvern.replication.wire.DigestAt;
import org.halvern.replication.wire.PeerReply;
import org.halvern.replication.wire.PeerRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeardDigestsTest {
  private record SilentPeers(String self, List<String> group) implements Peers {
    @Override
    public boolean isRemoved(String node) {
      return false;
    }

    @Override
    public void serve(Handler handler) {}

    @Override
    public CompletableFuture<PeerReply> send(String node, PeerRequest request, Duration timeout) {
      return new CompletableFuture<>();
    }
  }

  @Test
  void thoseOfTwoReleasesAreNotCompared(@TempDir Path folder) throws IOException {
    var divergence = new Divergence("a", folder);
    var peers = new SilentPeers("a", List.of("a", "b", "c"));
    var digests = new Digests(peers, divergence, Duration.ofHours(1));
    digests.hear("a", digest(1, ThisRelease.NAME));

    digests.hear("b", digest(2, "next"));
    assertThat(digests.problem()).isEmpty();
    digests.hear("c", digest(2, "next"));
    assertThat(divergence.isKnown()).isFalse();
    digests.hear("b", digest(2, ThisRelease.NAME));
    assertThat(divergence.isKnown()).isTrue();
  }

  @Test
  void oneThatWasOutvotedStopsNoOtherInLaterRounds(@TempDir Path folder) throws IOException {
    var divergence = new Divergence("a", folder);
    var peers = new SilentPeers("a", List.of("a", "b", "c"));
    var digests = new Digests(peers, divergence, Duration.ofHours(1));
    digests.hear("a", digest(1, ThisRelease.NAME));
    digests.hear("b", digest(2, ThisRelease.NAME));
    digests.hear("c", digest(1, ThisRelease.NAME));

    digests.hear("a", digest(3, ThisRelease.NAME).toBuilder().setIndex(8).build());
    digests.hear("b", digest(4, ThisRelease.NAME).toBuilder().setIndex(8).build());
    assertThat(divergence.isKnown()).isFalse();
    digests.hear("c", digest(5, ThisRelease.NAME).toBuilder().setIndex(8).build());
    assertThat(divergence.isKnown()).isTrue();
  }

  @Test
  void aMajorityWithOtherVerdictsOutvotesNobody(@TempDir Path folder) throws IOException {
    var divergence = new Divergence("a", folder);
    var peers = new SilentPeers("a", List.of("a", "b", "c"));
    var digests = new Digests(peers, divergence, Duration.ofHours(1));
    digests.hear("a", digest(1, ThisRelease.NAME));
    digests.hear("b", digest(2, ThisRelease.NAME).toBuilder().setVerdicts(9).build());
    digests.hear("c", digest(2, ThisRelease.NAME).toBuilder().setVerdicts(9).build());

    assertThat(divergence.isKnown()).isFalse();
    assertThat(digests.problem()).isPresent();
  }

  private static DigestAt digest(long hash, String release) {
    return DigestAt.newBuilder().setIndex(7).setDigest(hash).setRelease(release).build();
  }
}
