package org.halvern.formats.kept;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * The random ids of a source's loads. A site stores the last, and so outlasts the folder with the
 * facts that an id tells. Its low 16 bits say which {@link MapFile}s the source had. If it had code
 * systems, the next 16 are a digest of all that it was told of them, since release 0.7.
 */
public final class ChangeIds {
  private static final long LOW_BITS = 0xFFFF;

  private static final long DIGEST_BITS = 0xFFFF_0000L;

  /** A whole pattern, since release 0.5 left all the bits random if there were kinds of visits. */
  private static final long SYSTEMS = 0x5A5A;

  private static final long VISITS = 1;

  private ChangeIds() {}

  /** Never 0. */
  public static long next(Set<MapFile> files) {
    long id = new SecureRandom().nextLong(LOW_BITS + 1, Long.MAX_VALUE);
    return (id & ~LOW_BITS)
        | (files.contains(MapFile.VISITS) ? VISITS : 0)
        | (files.contains(MapFile.SYSTEMS) ? SYSTEMS : 0);
  }

  /** The id of a load whose source has these notes. */
  static long withSystems(long id, Map<String, String> notes) {
    if (!filesOf(id).contains(MapFile.SYSTEMS)) {
      return id;
    }
    String said =
        Maps.filterValues(MapFile.SYSTEMS.rowsIn(notes), name -> !name.isEmpty()).toString();
    long digest = Hashing.murmur3_128().hashString(said, UTF_8).asLong();
    return (id & ~DIGEST_BITS) | (digest & DIGEST_BITS);
  }

  /** For two loads that both had code systems. */
  public static boolean haveSameSystems(long one, long other) {
    return ((one ^ other) & DIGEST_BITS) == 0;
  }

  /** The same for all ids that tell the same, and 0 only for 0. */
  public static long withoutChance(long id) {
    return id == 0 ? 0 : id | ~LOW_BITS;
  }

  /** Nearly all ids of release 0.4, which were wholly random, seem to have kinds of visits. */
  public static Set<MapFile> filesOf(long id) {
    Set<MapFile> files = EnumSet.noneOf(MapFile.class);
    long low = id & LOW_BITS;
    if ((low & ~VISITS) == SYSTEMS) {
      files.add(MapFile.SYSTEMS);
    }
    if (low != 0 && low != SYSTEMS) {
      files.add(MapFile.VISITS);
    }
    return files;
  }
}
