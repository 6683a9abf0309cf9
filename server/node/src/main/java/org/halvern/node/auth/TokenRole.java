package org.halvern.node.auth;

import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.halvern.model.SavedDefinition;
import org.jspecify.annotations.Nullable;

/**
 * A set of permissions with a name, such as {@code counts} or {@code write:north}.
 *
 * @param site present exactly for the kinds that concern one site
 * @param list present exactly for a recruiter: a saved definition and a snapshot, as in {@code
 *     trial@2:ID}
 */
public record TokenRole(Kind kind, @Nullable String site, @Nullable String list) {
  private static final Pattern RECRUITER =
      Pattern.compile("recruit:([^:]+):(([^:]+):[0-9A-Za-z._-]{1,100})");

  public static final TokenRole ADMIN = new TokenRole(Kind.ADMIN, null, null);
  public static final TokenRole STATUS = new TokenRole(Kind.STATUS, null, null);

  /** The kinds of role. */
  public enum Kind {
    COUNTS,
    MEMBERS,
    SITES,
    KEEP,
    WRITE,
    EXPORT,
    AUDIT,
    RECRUIT,
    STATUS,
    ADMIN;

    private boolean concernsOneSite() {
      return this == WRITE || this == EXPORT || this == AUDIT;
    }

    private String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Reads what {@link #toString} writes. Empty for anything else. */
  public static Optional<TokenRole> parse(String text) {
    Matcher recruiter = RECRUITER.matcher(text);
    if (recruiter.matches()) {
      return SavedDefinition.Id.parse(recruiter.group(3))
          .map(_ -> new TokenRole(Kind.RECRUIT, recruiter.group(1), recruiter.group(2)));
    }
    int colon = text.indexOf(':');
    String label = colon < 0 ? text : text.substring(0, colon);
    String site = colon < 0 ? null : text.substring(colon + 1);
    return Arrays.stream(Kind.values())
        .filter(kind -> kind != Kind.RECRUIT)
        .filter(kind -> kind.label().equals(label) && kind.concernsOneSite() == (site != null))
        .findAny()
        .map(kind -> new TokenRole(kind, site, null));
  }

  /** That of a recruiter's list. */
  public Optional<SavedDefinition.Id> definition() {
    return Optional.ofNullable(list)
        .flatMap(text -> SavedDefinition.Id.parse(text.substring(0, text.indexOf(':'))));
  }

  public boolean allows(Permission permission) {
    boolean ownSite = site != null && site.equals(permission.site());
    return kind == Kind.ADMIN
        || switch (permission.action()) {
          case IDENTITY -> true;
          case STATUS -> kind == Kind.STATUS;
          case COUNT -> kind == Kind.COUNTS || kind == Kind.MEMBERS;
          case VOCABULARY -> kind == Kind.COUNTS || kind == Kind.MEMBERS || kind == Kind.WRITE;
          case MEMBERS -> kind == Kind.MEMBERS;
          case SITES -> kind == Kind.SITES;
          case KEEP -> kind == Kind.KEEP;
          case WRITE -> kind == Kind.WRITE && ownSite;
          case EXPORT -> kind == Kind.EXPORT && ownSite;
          case AUDIT -> (kind == Kind.AUDIT || kind == Kind.EXPORT) && ownSite;
          case RECRUIT ->
              kind == Kind.RECRUIT
                  && (permission.site() == null
                      || (ownSite && Objects.equals(list, permission.list())));
          case ADMIN -> false;
        };
  }

  @Override
  public String toString() {
    return site == null
        ? kind.label()
        : kind.label() + ":" + site + (list == null ? "" : ":" + list);
  }
}
