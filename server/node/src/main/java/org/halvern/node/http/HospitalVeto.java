package org.halvern.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.MapMaker;
import com.google.common.hash.Hashing;
import io.javalin.http.Context;
import java.util.Map;
import org.eclipse.jetty.io.EndPoint;
import org.halvern.model.Refusal;
import org.halvern.node.auth.Permission;
import org.halvern.node.config.LiveHospitalFile;

/**
 * Lets a hospital decide who writes to its site and who exports it. The hub makes every network
 * token, the admin's included, so those acts also need one that the hospital's own file lists.
 *
 * <p>That holds for as long as a request lasts. Its body is not read on, its reply does not begin,
 * and one that has begun is cut off.
 */
public final class HospitalVeto {
  public static final String HEADER = "Halvern-Hospital-Token";

  private static final String ATTRIBUTE = "hospital's consent";

  private final String site;
  private final LiveHospitalFile file;

  /** Each connection's last reply, whose end may still be in the socket after its route's. */
  private final Map<EndPoint, Consent> replies = new MapMaker().weakKeys().makeMap();

  /** What one request rests on. */
  private final class Consent {
    private final Permission needed;
    private final String hash;

    Consent(Permission needed, String token) {
      this.needed = needed;
      hash =
          token.startsWith(site + ":") ? Hashing.sha256().hashString(token, UTF_8).toString() : "";
    }

    boolean holds() {
      return file.current().tokenHashes().map(listed -> listed.contains(hash)).orElse(true);
    }

    void require() {
      if (!holds()) {
        throw new Refusal(
            Refusal.Kind.FORBIDDEN,
            "to %s, a request also needs a token that the hospital lists in %s. Send it in the header %s; commands read it from HALVERN_HOSPITAL_TOKEN"
                .formatted(needed.describe(), file.name(), HEADER));
      }
    }

    /** It is listed first, so that a veto finds it either here or in the list. */
    void requireForReply(EndPoint connection) {
      replies.put(connection, this);
      try {
        require();
      } catch (Refusal vetoed) {
        replies.remove(connection);
        throw vetoed;
      }
    }
  }

  public HospitalVeto(String site, LiveHospitalFile file) {
    this.site = site;
    this.file = file;
    file.onChange(this::cutOffVetoedReplies);
  }

  void admit(Context request, Permission needed) {
    replies.remove(ClientWatch.endPoint(request));
    if (needed.action() == Permission.Action.WRITE || needed.action() == Permission.Action.EXPORT) {
      var consent = new Consent(needed, Strings.nullToEmpty(request.header(HEADER)).strip());
      consent.require();
      request.attribute(ATTRIBUTE, consent);
    }
  }

  /** What refuses once the hospital has taken back its consent to the request. For any thread. */
  public static Runnable checkOf(Context request) {
    return request.attribute(ATTRIBUTE) instanceof Consent consent ? consent::require : () -> {};
  }

  static void requireForReply(Context request) {
    if (request.attribute(ATTRIBUTE) instanceof Consent consent) {
      consent.requireForReply(ClientWatch.endPoint(request));
    }
  }

  private void cutOffVetoedReplies() {
    replies.forEach(
        (connection, consent) -> {
          if (!consent.holds() && replies.remove(connection, consent)) {
            ClientWatch.reset(connection);
          }
        });
  }
}
