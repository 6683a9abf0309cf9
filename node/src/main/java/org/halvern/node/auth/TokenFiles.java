package org.halvern.node.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.halvern.node.config.ClusterDirectory;
import org.halvern.node.config.ConfigException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens that a node knows from its own folder, so that they work while the ledger is down:
 * {@code admin.token} on a one-machine cluster, and in a host's bundle {@code token.hashes}, which
 * is read again when it changes. After its header, that has a line {@code SHA-256 ROLE NAME} for
 * each token, where the role is {@code admin} or {@code status}.
 */
public final class TokenFiles implements Authenticator {
  private static final Logger LOG = LoggerFactory.getLogger(TokenFiles.class);
  private static final String HEADER = "halvern token hashes, version 1";

  /** Who holds a token. One who is no admin may only read the nodes' status. */
  public record Holder(String name, boolean admin) implements Principal {
    public static final Holder ADMIN = new Holder("admin", true);

    @Override
    public boolean may(Permission permission) {
      return admin || permission.equals(Permission.STATUS);
    }
  }

  private record Reading(FileTime modified, Map<String, Holder> holdersByHash) {}

  private final ClusterDirectory directory;
  private volatile Reading reading;

  public TokenFiles(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.reading = read(directory);
  }

  public static Path hashesFile(ClusterDirectory directory) {
    return directory.root().resolve("token.hashes");
  }

  /** The text of a hashes file. */
  public static String render(Map<Holder, String> tokens) {
    var text = new StringBuilder(HEADER + "\n");
    tokens.forEach(
        (holder, token) ->
            text.append(
                hash(token) + (holder.admin() ? " admin " : " status ") + holder.name() + "\n"));
    return text.toString();
  }

  @Override
  public Optional<Principal> authenticate(String token) {
    if (!modified(directory).equals(reading.modified())) {
      reread();
    }
    return Optional.ofNullable(reading.holdersByHash().get(hash(token)));
  }

  private synchronized void reread() {
    FileTime modified = modified(directory);
    try {
      reading = read(directory);
    } catch (IOException | ConfigException e) {
      LOG.warn("The previous tokens stay in force: {}", e.getMessage());
      reading = new Reading(modified, reading.holdersByHash());
    }
  }

  private static Reading read(ClusterDirectory directory) throws IOException {
    FileTime modified = modified(directory);
    Map<String, Holder> holders = new HashMap<>();
    Path file = hashesFile(directory);
    if (Files.exists(directory.adminTokenFile()) || !Files.exists(file)) {
      holders.put(hash(directory.readAdminToken()), Holder.ADMIN);
    }
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of(HEADER);
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw new ConfigException(file + ":1: expected \"" + HEADER + "\"");
    }
    for (int i = 1; i < lines.size(); i++) {
      if (!lines.get(i).matches("[0-9a-f]{64} (admin|status) \\S+")) {
        throw new ConfigException(file + ":" + (i + 1) + ": expected a hash, a role and a name");
      }
      List<String> fields = Splitter.on(' ').splitToList(lines.get(i));
      holders.put(fields.get(0), new Holder(fields.get(2), fields.get(1).equals("admin")));
    }
    return new Reading(modified, holders);
  }

  private static FileTime modified(ClusterDirectory directory) {
    return FileTime.fromMillis(hashesFile(directory).toFile().lastModified());
  }

  /** Tokens are 256 random bits, so they need neither salt nor stretching. */
  private static String hash(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }
}
