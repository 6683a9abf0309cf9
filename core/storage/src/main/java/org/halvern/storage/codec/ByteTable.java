package org.halvern.storage.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/**
 * Numbers distinct strings of bytes, or lists of ints, from 0 in order of arrival. It keeps them
 * off the heap. For one thread at a time.
 *
 * <pre>
 * entry = number:i32 length:i32 byte*
 * slot  = 0, or 32 bits of the hash above the offset of an entry's bytes     (open addressing)
 * </pre>
 */
public final class ByteTable implements AutoCloseable {
  /** A number has at most so many bits, if adding stops soon after the table is out of room. */
  public static final int NUMBER_BITS = 26;

  private static final int MAX_BYTES = 1 << 27;

  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Seeded, so that no input can be made to collide. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SplittableRandom().nextLong());

  private final LongFunction<OffHeap> memory;
  private final OffHeap entries;
  private final OffHeap offsets;
  private OffHeap slots;
  private int slotMask;
  private int size;
  private int end;
  private byte[] packed = new byte[0];
  private byte[] compared = new byte[0];

  private ByteTable(LongFunction<OffHeap> memory, int firstBytes) {
    this.memory = memory;
    entries = memory.apply(firstBytes);
    offsets = memory.apply(firstBytes);
    slots = memory.apply(firstBytes);
    slotMask = firstBytes / Long.BYTES - 1;
  }

  /** For the calling thread alone. */
  public static ByteTable confined() {
    return new ByteTable(OffHeap::confined, 1 << 10);
  }

  /** It starts larger, since freeing shared memory stops every thread for a moment. */
  public static ByteTable shared() {
    return new ByteTable(OffHeap::shared, 1 << 18);
  }

  public int size() {
    return size;
  }

  public boolean isOutOfRoom() {
    return end >= MAX_BYTES;
  }

  public int intern(IntArrayList list) {
    int length = list.size() * Integer.BYTES;
    packed = length <= packed.length ? packed : new byte[2 * length];
    for (int i = 0; i < list.size(); i++) {
      INTS.set(packed, i * Integer.BYTES, list.buffer[i]);
    }
    return intern(packed, length);
  }

  public int intern(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return intern(utf8, utf8.length);
  }

  private int intern(byte[] bytes, int length) {
    int hash = HASHER.hashBytesToInt(bytes, 0, length);
    int at = hash & slotMask;
    for (long slot; (slot = slots.getLong(at)) != 0; at = (at + 1) & slotMask) {
      if (hashIn(slot) == hash && matches((int) slot, bytes, length)) {
        return entries.intAt((int) slot - HEAD_BYTES);
      }
    }
    slots.setLong(at, (long) hash << Integer.SIZE | append(bytes, length));
    if (2 * size > slotMask) {
      growSlots();
    }
    return size - 1;
  }

  private boolean matches(int offset, byte[] bytes, int length) {
    if (lengthAt(offset) != length) {
      return false;
    }
    compared = length <= compared.length ? compared : new byte[2 * length];
    entries.copyTo(offset, compared, length);
    return Arrays.equals(compared, 0, length, bytes, 0, length);
  }

  private int append(byte[] bytes, int length) {
    int offset = end + HEAD_BYTES;
    end = Math.addExact(offset, length);
    entries.reserve(end);
    entries.setLongAt(offset - HEAD_BYTES, (long) length << Integer.SIZE | size);
    entries.setBytesAt(offset, bytes, length);
    offsets.putInt(size++, offset);
    return offset;
  }

  private void growSlots() {
    int count = slotMask + 1;
    OffHeap grown = memory.apply(2L * count * Long.BYTES);
    try (OffHeap old = slots) {
      slots = grown;
      slotMask = 2 * count - 1;
      for (int from = 0; from < count; from++) {
        long slot = old.getLong(from);
        if (slot != 0) {
          int at = hashIn(slot) & slotMask;
          while (slots.getLong(at) != 0) {
            at = (at + 1) & slotMask;
          }
          slots.setLong(at, slot);
        }
      }
    }
  }

  private static int hashIn(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  /** Adds a list's ints, but for its first so many. */
  public void addInts(int number, int skipped, IntArrayList into) {
    int offset = offsetOf(number);
    int stop = offset + lengthAt(offset);
    for (int at = offset + skipped * Integer.BYTES; at < stop; at += Integer.BYTES) {
      into.add(entries.intAt(at));
    }
  }

  public String text(int number) {
    int offset = offsetOf(number);
    return new String(bytesAt(offset, lengthAt(offset)), UTF_8);
  }

  int offsetOf(int number) {
    return offsets.getInt(number);
  }

  int lengthAt(int offset) {
    return entries.intAt(offset - Integer.BYTES);
  }

  /** Unsigned. */
  int byteAt(int offset) {
    return entries.byteAt(offset);
  }

  byte[] bytesAt(int offset, int length) {
    byte[] bytes = new byte[length];
    entries.copyTo(offset, bytes, length);
    return bytes;
  }

  @Override
  public void close() {
    entries.close();
    offsets.close();
    slots.close();
  }
}
