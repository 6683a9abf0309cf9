package org.halvern.ledger.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Checks the records of a store's manifest. The library cannot: opening a store takes some damage
 * for an unfinished write, and never returns from other.
 *
 * <pre>
 * block  = { record } { 0x00 }, of 32 KiB but for the last, with at most 6 bytes of padding
 * record = masked crc32c(type and payload):4 length:2 type:1 payload, little-endian
 * </pre>
 */
final class ManifestCheck {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int MASK_ROTATION = 15;
  private static final int MASK_DELTA = 0xa282ead8;

  private ManifestCheck() {}

  /** A checkpoint's manifest ends with a whole record. */
  static boolean isIntact(byte[] manifest) {
    ByteBuffer fields = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
    int offset = 0;
    while (offset + HEADER_BYTES <= manifest.length) {
      int leftInBlock = BLOCK_BYTES - offset % BLOCK_BYTES;
      if (leftInBlock < HEADER_BYTES) {
        offset += leftInBlock;
        continue;
      }
      int length = Short.toUnsignedInt(fields.getShort(offset + Integer.BYTES));
      if (offset + HEADER_BYTES + length > manifest.length) {
        return false;
      }
      CRC32C crc = new CRC32C();
      crc.update(manifest, offset + HEADER_BYTES - 1, 1 + length);
      if (Integer.rotateRight((int) crc.getValue(), MASK_ROTATION) + MASK_DELTA
          != fields.getInt(offset)) {
        return false;
      }
      offset += HEADER_BYTES + length;
    }
    return offset > 0 && offset == manifest.length;
  }
}
