package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.HexFormat;

/**
 * The fixed ranges of patients. A patient's range is a hash of the pseudonym, so every node knows
 * it without asking. Stored directories depend on this hash, through their erased names.
 */
public final class Ranges {
  public static final int COUNT = 256;

  /** Pseudonyms are trimmed, so none starts with this. */
  private static final byte ERASED = ' ';

  private static final int ERASED_BYTES = 3;

  private Ranges() {}

  public static int of(byte[] name) {
    return isErased(name)
        ? HexFormat.fromHexDigits(new String(name, 1, ERASED_BYTES - 1, UTF_8))
        : ofHash(hash(name));
  }

  public static int hash(byte[] name) {
    return Hashing.murmur3_32_fixed().hashBytes(name).asInt();
  }

  static int ofHash(int hash) {
    return hash & (COUNT - 1);
  }

  /**
   * What stands in for an erased name. It keeps the range, so that no other patient's rank moves.
   */
  public static byte[] erased(byte[] name) {
    return erasedIn(of(name));
  }

  public static byte[] erasedIn(int range) {
    return ((char) ERASED + HexFormat.of().toHexDigits((byte) range)).getBytes(UTF_8);
  }

  public static boolean isErased(byte[] name) {
    return name.length == ERASED_BYTES && name[0] == ERASED;
  }
}
