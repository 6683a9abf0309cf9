package org.halvern.model;

import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.SecretKeySpec;

/**
 * A {@link WithdrawalKey} whose secret is lost, wrapped under the new one (RFC 3394). It travels in
 * the sealed list, as entries of the first range that hide nobody.
 *
 * <pre>
 * sealed key = tag:byte[3] 0:byte index:u16 slice:byte[10]      the tag joins one key's slices
 * </pre>
 */
public final class WrappedKey {
  private static final int SLICES = 4;
  private static final int SLICE_BYTES = 10;
  private static final int SLICE_AT = Withdrawals.KEY_BYTES - SLICE_BYTES;

  private WrappedKey() {}

  /** The sealed entries from which the holder of the new key gets the old one. */
  public static Withdrawals entriesOf(byte[] oldKey, byte[] newKey) {
    byte[] wrapped = run(Cipher.ENCRYPT_MODE, newKey, oldKey).orElseThrow();
    int tag = Hashing.sha256().hashBytes(wrapped).asInt() & -Ranges.COUNT;
    ByteBuffer keys = ByteBuffer.allocate(SLICES * Withdrawals.KEY_BYTES);
    for (short index = 0; index < SLICES; index++) {
      keys.putInt(tag).putShort(index).put(wrapped, index * SLICE_BYTES, SLICE_BYTES);
    }
    var sealer = new WithdrawalKey(oldKey);
    return sealer.seal(sealer.open(Withdrawals.of(keys.flip(), Withdrawals.Order.UNDO, 1)));
  }

  /** The key that the list holds for the holder of the new one, if any. */
  public static Optional<byte[]> in(Withdrawals sealed, byte[] newKey) {
    byte[] entries = sealed.encode(0);
    Map<Integer, ByteArrayOutputStream> byTag = new TreeMap<>();
    for (int at = 0; at < entries.length; at += Withdrawals.ENTRY_BYTES) {
      byTag
          .computeIfAbsent(ByteBuffer.wrap(entries).getInt(at), _ -> new ByteArrayOutputStream())
          .write(entries, at + SLICE_AT, SLICE_BYTES);
    }
    return byTag.values().stream()
        .filter(slices -> slices.size() == SLICES * SLICE_BYTES)
        .flatMap(slices -> run(Cipher.DECRYPT_MODE, newKey, slices.toByteArray()).stream())
        .findFirst();
  }

  /** Empty if the bytes were not wrapped under that key. */
  private static Optional<byte[]> run(int mode, byte[] key, byte[] bytes) {
    try {
      Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"));
      return Optional.of(cipher.doFinal(bytes));
    } catch (IllegalBlockSizeException | BadPaddingException _) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK offers no AES key wrap", e);
    }
  }
}
