package org.halvern.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicInteger;
import org.halvern.ledger.wire.Command;
import org.halvern.ledger.wire.Result;
import org.halvern.ledger.wire.StoredToken;
import org.halvern.ledger.wire.TokenList;
import org.halvern.model.Refusal;
import org.halvern.model.SiteVersion;
import org.halvern.node.auth.Authenticator;
import org.halvern.node.auth.Permission;
import org.halvern.node.auth.Principal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IssuedTokensTest {
  private static final String TOKEN = IssuedTokens.PREFIX + "secret";
  private static final Instant EXPIRY = Instant.parse("2030-01-01T00:00:00Z");

  private final AtomicInteger calls = new AtomicInteger();
  private volatile boolean cutOff;
  private Instant now = EXPIRY.minusSeconds(1);
  private DirectLedger ledger;
  private IssuedTokens tokens;

  @BeforeEach
  void issue(@TempDir Path folder) throws IOException {
    ledger = new DirectLedger(folder, "a");
    tokens = new IssuedTokens(this::send, _ -> false, () -> 0, folder.resolve("tokens"), () -> now);
    StoredToken token =
        StoredToken.newBuilder()
            .setName("ada")
            .setHash(Authenticator.hash(TOKEN))
            .addRoles("admin")
            .setExpiresMillis(EXPIRY.toEpochMilli())
            .build();
    ledger.admin.createToken("admin", token);
    ledger.admin.createToken("admin", token);
  }

  private synchronized Result send(Command command, Duration timeout) {
    calls.incrementAndGet();
    if (cutOff) {
      throw new Refusal(Refusal.Kind.UNAVAILABLE, "cut off");
    }
    return ledger.send(command, timeout);
  }

  @AfterEach
  synchronized void close() {
    cutOff = true;
    tokens.close();
    ledger.close();
  }

  @Test
  void aTokenWorksAtOnceAndUntilItExpires() {
    assertThat(tokens.authenticate(TOKEN, Permission.COUNT).map(Principal::name)).contains("ada");
    now = EXPIRY;
    assertThatThrownBy(() -> tokens.authenticate(TOKEN, Permission.STATUS))
        .hasMessageContaining("expired");
  }

  @Test
  void requestsAndStrangersDoNotReachTheLedger() {
    assertThat(tokens.authenticate("guess", Permission.COUNT)).isEmpty();
    assertThat(calls).hasValue(0);
    for (int i = 0; i < 2000; i++) {
      assertThat(tokens.authenticate(TOKEN, Permission.COUNT)).isPresent();
    }
    assertThat(calls).hasValueLessThan(10);
  }

  @Test
  void aNodeThatMissesARevocationStopsAcceptingWhenItsLeaseEnds() throws InterruptedException {
    assertThat(tokens.authenticate(TOKEN, Permission.write("a"))).isPresent();
    cutOff = true;
    ledger.admin.revokeToken("admin", "ada");
    Thread.sleep(IssuedTokens.LEASE);
    assertThatThrownBy(() -> tokens.authenticate(TOKEN, Permission.write("a")))
        .hasMessage("cut off");
    assertThat(tokens.authenticate(TOKEN, Permission.STATUS)).isPresent();
    cutOff = false;
    assertThatThrownBy(() -> tokens.authenticate(TOKEN, Permission.write("a")))
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> tokens.authenticate(TOKEN, Permission.STATUS))
        .hasMessageContaining("revoked");
  }

  @Test
  void aCopyThatTheLastReleaseSavedAfterARebuildHasThatEpoch(@TempDir Path folder)
      throws IOException {
    TokenList old =
        ledger.admin.tokens().toBuilder()
            .clearEpoch()
            .setVersion(SiteVersion.EPOCH_SPAN + 1)
            .build();
    Path file =
        Files.writeString(
            folder.resolve("tokens"),
            "halvern issued tokens, version 1\n"
                + Base64.getEncoder().encodeToString(old.toByteArray()));
    cutOff = true;

    try (var upgraded =
        new IssuedTokens(this::send, token -> token.getEpoch() < 1, () -> 0, file, () -> now)) {
      assertThat(upgraded.authenticate(TOKEN, Permission.STATUS)).isPresent();
    }
  }

  @Test
  void deadTokensMakeRoomAndKeepTheirNames() {
    for (int day = 0; day < 300; day++) {
      ledger.admin.createToken("admin", large("t" + day, day, day + (day % 2 == 0 ? 1 : 9999)));
      if (day % 2 == 1) {
        ledger.admin.revokeToken("admin", "t" + day);
      }
    }
    assertThat(tokens.authenticate(TOKEN, Permission.COUNT)).isPresent();
    assertThat(ledger.admin.tokens().getTokensList()).hasSize(301);
    ledger.admin.revokeToken("admin", "t0");
    StoredToken first = large("t0", 300, 9999);
    assertThatThrownBy(() -> ledger.admin.createToken("admin", first))
        .hasMessageContaining("that name already");
    assertThatThrownBy(
            () -> ledger.admin.createToken("admin", first.toBuilder().setName("x").build()))
        .hasMessageContaining("that hash already");
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 200; i++) {
                ledger.admin.createToken("admin", large("valid" + i, 300, 9999));
              }
            })
        .hasMessageContaining("valid tokens fill");
  }

  private static StoredToken large(String name, long createdMillis, long expiresMillis) {
    return StoredToken.newBuilder()
        .setName(name)
        .setHash(Authenticator.hash(name))
        .addRoles("x".repeat(10_000))
        .setCreatedMillis(createdMillis)
        .setExpiresMillis(expiresMillis)
        .build();
  }
}
