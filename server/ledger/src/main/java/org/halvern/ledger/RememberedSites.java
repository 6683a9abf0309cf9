package org.halvern.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.halvern.ledger.wire.Roster;
import org.halvern.model.Draft;
import org.halvern.model.Envelope;
import org.halvern.model.UnknownFormatException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sites that a ledger has named to this node, and that none has called retired. A ledger that
 * forgets one must wait for it even if it has left the configuration, since it may have the last
 * copy of a withdrawal. See journal/who-vouches-for-the-ledger.md.
 *
 * <p>The file is an {@link Envelope} of one byte for its format, and then a line for each name.
 */
final class RememberedSites {
  private static final Logger LOG = LoggerFactory.getLogger(RememberedSites.class);
  private static final int FORMAT = 1;

  private final Path file;
  private final Set<String> names = new TreeSet<>();
  private Set<String> saved;
  private boolean failing;
  private volatile long digest;
  private volatile List<String> unlisted = List.of();

  RememberedSites(Path file) throws IOException {
    this.file = file;
    if (Files.isRegularFile(file)) {
      var body = Envelope.open(Files.readAllBytes(file));
      if (body.isEmpty()) {
        LOG.warn("{} is damaged; the ledger's next answer replaces it", file);
      } else {
        int format = body.get().get();
        if (format != FORMAT) {
          throw new UnknownFormatException(file.toString(), format, FORMAT);
        }
        Splitter.on('\n').omitEmptyStrings().split(UTF_8.decode(body.get())).forEach(names::add);
      }
    }
    saved = Set.copyOf(names);
  }

  /** That of the last roster that was saved. */
  long digest() {
    return digest;
  }

  synchronized Set<String> names() {
    return Set.copyOf(names);
  }

  synchronized boolean isSaved() {
    return names.equals(saved);
  }

  /** Those that the last roster lacked. */
  List<String> unlisted() {
    return unlisted;
  }

  /** Rosters may come in any order, since a stale one only brings a retired name back. */
  synchronized void take(Roster roster) {
    names.addAll(roster.getSitesList());
    roster.getRetiredSitesList().forEach(names::remove);
    Set<String> listed = Set.copyOf(roster.getSitesList());
    unlisted = names.stream().filter(name -> !listed.contains(name)).toList();
    // After a failure the roster is sent again, and so the write is tried again.
    digest = names.equals(saved) || save() ? roster.getDigest() : 0;
  }

  private boolean save() {
    try (Draft draft = Draft.in(file.toAbsolutePath().resolveSibling("."))) {
      String text = (char) FORMAT + String.join("\n", names);
      Files.write(draft.path(), Envelope.seal(text.getBytes(UTF_8)));
      draft.saveAs(file);
      saved = Set.copyOf(names);
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Could not write {}", file, e);
      }
      failing = true;
    }
    return !failing;
  }
}
