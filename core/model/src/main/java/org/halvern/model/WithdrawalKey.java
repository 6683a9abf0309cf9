package org.halvern.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The operator's key, under which sites keep {@link Withdrawals} for the ledger. Without it nobody
 * can make an entry's seal, or tell whom an entry hides. An erasure's key stays plain, since sites
 * must recognize that patient. See journal/testing-withdrawals.md.
 *
 * <pre>
 * sealed key = AES-128(key)
 * seal       = SipHash-2-4(sealed key, state)
 * </pre>
 */
public final class WithdrawalKey {
  private static final int KEY_BYTES = Withdrawals.KEY_BYTES;
  private static final int SEAL_AT = KEY_BYTES + Long.BYTES;

  private final SecretKeySpec ofKeys;
  private final HashFunction ofSeals;

  /** Takes what {@link #derive} gave. */
  public WithdrawalKey(byte[] bytes) {
    ofKeys = new SecretKeySpec(bytes, 0, KEY_BYTES, "AES");
    ByteBuffer rest = ByteBuffer.wrap(bytes).position(KEY_BYTES);
    ofSeals = Hashing.sipHash24(rest.getLong(), rest.getLong());
  }

  public static byte[] derive(String secret) {
    return Hashing.hmacSha256(secret.getBytes(UTF_8)).hashString("withdrawals", UTF_8).asBytes();
  }

  public Withdrawals seal(Withdrawals plain) {
    return Withdrawals.decode(ByteBuffer.wrap(withSeals(withKeys(Cipher.ENCRYPT_MODE, plain))));
  }

  public Withdrawals open(Withdrawals sealed) {
    return Withdrawals.decode(ByteBuffer.wrap(withKeys(Cipher.DECRYPT_MODE, sealed)));
  }

  /** Whether every entry was made with this key. */
  public boolean hasSealed(Withdrawals list) {
    byte[] entries = list.encode();
    return MessageDigest.isEqual(entries, withSeals(entries));
  }

  /** The entries that were made with this key. */
  public Withdrawals sealedAmong(Withdrawals list) {
    byte[] entries = list.encode();
    byte[] resealed = withSeals(entries);
    ByteBuffer own = ByteBuffer.allocate(entries.length);
    for (int at = 0; at < entries.length; at += Withdrawals.ENTRY_BYTES) {
      int end = at + Withdrawals.ENTRY_BYTES;
      if (Arrays.equals(entries, at, end, resealed, at, end)) {
        own.put(entries, at, Withdrawals.ENTRY_BYTES);
      }
    }
    return Withdrawals.decode(own.flip());
  }

  private byte[] withSeals(byte[] list) {
    ByteBuffer entries = ByteBuffer.wrap(list.clone());
    for (int at = 0; at < entries.limit(); at += Withdrawals.ENTRY_BYTES) {
      entries.putLong(at + SEAL_AT, ofSeals.hashBytes(list, at, SEAL_AT).asLong());
    }
    return entries.array();
  }

  /** It drops the seals, which would pair each plain entry with its sealed one. */
  private byte[] withKeys(int mode, Withdrawals list) {
    ByteBuffer entries = ByteBuffer.wrap(list.encode());
    try {
      // One block at a time, and the same patient must always give the same one.
      Cipher cipher = Cipher.getInstance("AES/CBC/NoPadding");
      cipher.init(mode, ofKeys, new IvParameterSpec(new byte[KEY_BYTES]));
      for (int at = 0; at < entries.limit(); at += Withdrawals.ENTRY_BYTES) {
        boolean isBallot = (entries.getLong(at) | entries.getLong(at + Long.BYTES)) == 0;
        if (!isBallot && (entries.getLong(at + KEY_BYTES) & WithdrawalPage.ERASED) == 0) {
          entries.put(at, cipher.doFinal(entries.array(), at, KEY_BYTES));
        }
        entries.putLong(at + SEAL_AT, 0);
      }
      return entries.array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK offers no AES", e);
    }
  }
}
