package org.halvern.ledger.state;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.halvern.ledger.wire.Definition;
import org.halvern.ledger.wire.DefinitionPage;
import org.halvern.ledger.wire.ListDefinitions;
import org.halvern.model.Refusal;
import org.halvern.model.SavedDefinition;
import org.jspecify.annotations.Nullable;

/** The saved definitions. None is ever changed or removed. */
final class DefinitionTable {
  /**
   * A rebuilt ledger may have forgotten some versions, which queries still name. So each epoch has
   * numbers of its own, and none ever stands for a second text.
   */
  private static final long VERSIONS_PER_EPOCH = 10_000;

  /** What one token may save, since nothing frees the room. */
  private static final long MAX_BYTES_PER_AUTHOR = 256 << 20;

  private static final int LEAST_BYTES_CHARGED = 4 << 10;

  /** Together these bound a reply, and how long a reading holds up the commands behind it. */
  private static final int PAGE_SCANNED_BYTES = 512 << 10;

  private static final int BYTES_PER_VISIT = 256;

  private final Store store;

  DefinitionTable(Store store) {
    this.store = store;
  }

  /** As entries before format 7 did it. */
  Definition saveUnreserved(Definition draft, int epoch) {
    Definition same = newestIfSame(draft);
    return same == null ? put(draft, takeVersion(draft, epoch, 0)) : same;
  }

  /** A retry gets the same version. See journal/witnessing-before-acting.md. */
  Definition reserve(Definition draft, int epoch) {
    Definition same = newestIfSame(draft);
    if (same != null) {
      return same;
    }
    byte[] lastKey = KeySpace.HEAD.key("last reserved version of " + draft.getName());
    long version = store.getLong(lastKey);
    if (version <= epoch * VERSIONS_PER_EPOCH || !isReserved(draft, version)) {
      version = takeVersion(draft, epoch, version);
      store.putLong(lastKey, version);
      store.put(reservation(draft, version), digestOf(draft));
    }
    return Definition.newBuilder().setName(draft.getName()).setVersion(version).build();
  }

  Definition save(Definition draft, int epoch) {
    long version =
        draft.getVersion() == 0 ? reserve(draft, epoch).getVersion() : draft.getVersion();
    Definition id = draft.toBuilder().setVersion(version).build();
    Definition saved = store.get(key(KeySpace.DEFINITIONS, id), Definition.parser());
    if (saved != null && hasText(saved, draft)) {
      return saved;
    } else if (!isReserved(draft, version)) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE, "the ledger has lost entries meanwhile; save it again");
    }
    store.delete(reservation(draft, version));
    return put(draft, version);
  }

  private @Nullable Definition newestIfSame(Definition draft) {
    SavedDefinition.requireName(draft.getName());
    Definition newest = newest(draft.getName());
    return newest != null && hasText(newest, draft) ? newest : null;
  }

  private boolean hasText(Definition saved, Definition draft) {
    return withText(saved).getQueryBytes().equals(draft.getQueryBytes());
  }

  private boolean isReserved(Definition draft, long version) {
    return Arrays.equals(store.get(reservation(draft, version)), digestOf(draft));
  }

  private static byte[] reservation(Definition draft, long version) {
    return KeySpace.HEAD.key("reserved " + draft.getName() + "@" + version);
  }

  private static byte[] digestOf(Definition draft) {
    return Hashing.sha256().hashBytes(draft.getQueryBytes().asReadOnlyByteBuffer()).asBytes();
  }

  private long takeVersion(Definition draft, int epoch, long lastReserved) {
    Definition newest = newest(draft.getName());
    long version =
        Longs.max(
                newest == null ? 0 : newest.getVersion(), lastReserved, epoch * VERSIONS_PER_EPOCH)
            + 1;
    if (version > (epoch + 1) * VERSIONS_PER_EPOCH) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "a name has at most %d versions; save this under another".formatted(VERSIONS_PER_EPOCH));
    }
    charge(draft.getWho(), draft.getQueryBytes().size());
    return version;
  }

  private Definition put(Definition draft, long version) {
    Definition saved = draft.toBuilder().setVersion(version).clearQuery().build();
    store.put(key(KeySpace.DEFINITIONS, saved), saved);
    store.put(key(KeySpace.DEFINITION_TEXTS, saved), draft.getQueryBytes().toByteArray());
    return saved;
  }

  private void charge(String author, int bytes) {
    byte[] key = KeySpace.HEAD.key("bytes of definitions of " + author);
    long total = store.getLong(key) + Math.max(bytes, LEAST_BYTES_CHARGED);
    if (total > MAX_BYTES_PER_AUTHOR) {
      throw new Refusal(
          Refusal.Kind.TOO_LARGE,
          "this token has saved its %d MiB of definitions; ask an admin for another"
              .formatted(MAX_BYTES_PER_AUTHOR >> 20));
    }
    store.putLong(key, total);
  }

  DefinitionPage find(List<Definition> wanted) {
    DefinitionPage.Builder page = DefinitionPage.newBuilder();
    int bytes = 0;
    for (Definition id : wanted) {
      Definition found =
          id.getVersion() == 0
              ? newest(id.getName())
              : store.get(key(KeySpace.DEFINITIONS, id), Definition.parser());
      if (found != null) {
        Definition given = id.getVersion() == 0 ? found : withText(found);
        page.addDefinitions(given);
        bytes += given.getSerializedSize();
      }
      bytes += BYTES_PER_VISIT;
      if (bytes >= PAGE_SCANNED_BYTES) {
        return page.setResumeAfter(id).build();
      }
    }
    return page.build();
  }

  /** A page may be empty, and still have a next one. */
  DefinitionPage list(ListDefinitions request) {
    List<String> words = request.getWordsList().stream().map(DefinitionTable::folded).toList();
    DefinitionPage.Builder page = DefinitionPage.newBuilder();
    int[] bytes = {0};
    store.scan(
        Bytes.concat(key(KeySpace.DEFINITIONS, request.getAfter()), new byte[1]),
        KeySpace.DEFINITIONS.end(),
        (_, value) -> {
          Definition brief = Store.parse(value, Definition.parser());
          Definition read = request.getWithTexts() || !words.isEmpty() ? withText(brief) : brief;
          if (words.isEmpty() || words.stream().allMatch(searched(read)::contains)) {
            page.addDefinitions(request.getWithTexts() ? read : brief);
          }
          bytes[0] += BYTES_PER_VISIT + read.getSerializedSize();
          if (bytes[0] >= PAGE_SCANNED_BYTES) {
            page.setResumeAfter(brief);
          }
          return !page.hasResumeAfter();
        });
    return page.build();
  }

  private static String searched(Definition one) {
    var id = new SavedDefinition.Id(one.getName(), one.getVersion());
    return folded(String.join(" ", id.toString(), one.getWho(), one.getWhoName(), one.getQuery()));
  }

  private static String folded(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  private @Nullable Definition newest(String name) {
    List<Definition> first = new ArrayList<>();
    store.scan(
        KeySpace.DEFINITIONS.key(name + '\0'),
        KeySpace.DEFINITIONS.key(name + '\1'),
        (_, value) -> {
          first.add(Store.parse(value, Definition.parser()));
          return false;
        });
    return first.isEmpty() ? null : first.getFirst();
  }

  private Definition withText(Definition brief) {
    byte[] text = requireNonNull(store.get(key(KeySpace.DEFINITION_TEXTS, brief)));
    return brief.toBuilder().setQueryBytes(ByteString.copyFrom(text)).build();
  }

  private static byte[] key(KeySpace table, Definition id) {
    return table.key(id.getName() + '\0', ~id.getVersion());
  }
}
