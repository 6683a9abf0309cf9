package org.halvern.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.base.Utf8;
import java.io.DataInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.halvern.model.NameList;
import org.halvern.model.NameTable;
import org.halvern.model.Ranges;
import org.halvern.storage.codec.SealedFile;
import org.halvern.storage.files.FileRef;
import org.halvern.storage.files.StoreFiles;
import org.roaringbitmap.RoaringBitmap;

/**
 * The site's patients, by name and by local number. A number whose name was erased stays taken.
 * Safe for many threads.
 *
 * <pre>
 * file = count:i32 (number:i32 length:i32 utf8)*      an erased name is {@link Ranges#erased}
 * </pre>
 */
public final class PatientTable {
  public static final int ABSENT = -1;

  /** In memory an erased name follows this byte, which no UTF-8 has, and its number. */
  private static final byte ERASED = (byte) 0xFF;

  /** Besides the name: its slot and numbers here, and its range and rank for queries. */
  private static final int HEAP_BYTES_PER_PATIENT = 45;

  /** The first {@code count} pairs, in order of arrival. An erasure starts another list. */
  public record Frozen(NameList names, int count) {}

  // The table numbers names as they arrive, which need not be the order of their local numbers.
  private NameTable names = new NameTable();
  private final IntArrayList numberOfEntry = new IntArrayList();
  private int[] entryOfNumberPlusOne = new int[0];
  private int nextNumber;
  private long heapBytes;

  PatientTable() {}

  public static long heapBytesOf(String name) {
    return (long) HEAP_BYTES_PER_PATIENT + Utf8.encodedLength(name);
  }

  /** About what a replica's heap holds for these patients. */
  public synchronized long heapBytes() {
    return heapBytes;
  }

  /** The patient's number, which is above all others if the patient is new. */
  public synchronized int number(String name) {
    int known = numberOf(name);
    if (known != ABSENT) {
      return known;
    }
    add(name.getBytes(UTF_8), nextNumber);
    return nextNumber - 1;
  }

  /** Records a pair. Repeats are harmless, and numbers may arrive in any order. */
  public synchronized void register(String name, int number) {
    if (number >= 0 && numberOf(name) == number) {
      return;
    }
    if (!admits(name, number)) {
      throw new IllegalStateException("local number " + number + " contradicts the patient table");
    }
    byte[] utf8 = name.getBytes(UTF_8);
    add(Ranges.isErased(utf8) ? unique(utf8, number) : utf8, number);
  }

  private void add(byte[] utf8, int number) {
    if (number >= entryOfNumberPlusOne.length) {
      entryOfNumberPlusOne = Arrays.copyOf(entryOfNumberPlusOne, number + number / 2 + 1);
    }
    entryOfNumberPlusOne[number] = names.intern(utf8, 0, utf8.length) + 1;
    numberOfEntry.add(number);
    heapBytes += HEAP_BYTES_PER_PATIENT + utf8.length;
    nextNumber = Math.max(nextNumber, number + 1);
  }

  /** Forgets the names of these numbers. One that comes again gets a new number. */
  public synchronized void erase(int[] numbers) {
    RoaringBitmap erased = RoaringBitmap.bitmapOf(numbers);
    NameTable kept = new NameTable();
    long keptBytes = 0;
    for (int entry = 0; entry < names.size(); entry++) {
      int number = numberOfEntry.get(entry);
      byte[] utf8 =
          erased.contains(number)
              ? unique(Ranges.erased(utf8Of(number)), number)
              : names.names().utf8(entry);
      kept.intern(utf8, 0, utf8.length);
      keptBytes += HEAP_BYTES_PER_PATIENT + utf8.length;
    }
    names = kept;
    heapBytes = keptBytes;
  }

  private static byte[] unique(byte[] erased, int number) {
    return ByteBuffer.allocate(1 + Integer.BYTES + erased.length)
        .put(ERASED)
        .putInt(number)
        .put(erased)
        .array();
  }

  private static byte[] utf8(NameList names, int entry) {
    byte[] utf8 = names.utf8(entry);
    return utf8.length > 0 && utf8[0] == ERASED
        ? Arrays.copyOfRange(utf8, 1 + Integer.BYTES, utf8.length)
        : utf8;
  }

  /** Whether the pair is recorded, or neither its name nor its number is. */
  public synchronized boolean admits(String name, int number) {
    int known = numberOf(name);
    return number >= 0 && (known == number || (known == ABSENT && entryOf(number) == ABSENT));
  }

  /** The local number, or {@link #ABSENT}. */
  public synchronized int numberOf(String name) {
    int entry = names.find(name);
    return entry == NameTable.ABSENT ? ABSENT : numberOfEntry.get(entry);
  }

  public String nameOf(int number) {
    return new String(utf8Of(number), UTF_8);
  }

  /** {@link Ranges#erased} if it was erased, and empty if the last release passed it over. */
  public synchronized byte[] utf8Of(int number) {
    int entry = entryOf(number);
    return entry == ABSENT ? new byte[0] : utf8(names.names(), entry);
  }

  public synchronized int size() {
    return numberOfEntry.size();
  }

  /** Every patient's number is below this. */
  public synchronized int nextNumber() {
    return nextNumber;
  }

  private int entryOf(int number) {
    return number < entryOfNumberPlusOne.length ? entryOfNumberPlusOne[number] - 1 : ABSENT;
  }

  public synchronized Frozen freeze() {
    return new Frozen(names.names(), size());
  }

  /** Writes the pairs from one on, without holding up other users. */
  public FileRef writeTo(Path folder, Frozen frozen, int fromEntry) {
    int[] numbers;
    synchronized (this) {
      numbers = Arrays.copyOfRange(numberOfEntry.buffer, fromEntry, frozen.count);
    }
    return write(folder, frozen.names, fromEntry, numbers);
  }

  /** Writes consecutive names of a list, with their numbers. */
  public static FileRef write(Path folder, NameList names, int firstName, int[] numbers) {
    String name = StoreFiles.newName("patients");
    Path file = folder.resolve(name);
    SealedFile.BodyWriter body =
        out -> {
          out.writeInt(numbers.length);
          for (int entry = 0; entry < numbers.length; entry++) {
            byte[] utf8 = utf8(names, firstName + entry);
            out.writeInt(numbers[entry]);
            out.writeInt(utf8.length);
            out.write(utf8);
          }
        };
    return new FileRef(
        name, StoreFiles.on(file, () -> SealedFile.write(file, StoreFiles.PATIENTS, body)));
  }

  /** Verifies a file and registers every pair in it. */
  public void load(Path folder, FileRef ref) {
    Path file = folder.resolve(ref.name());

    StoreFiles.on(
        file,
        () -> {
          SealedFile.Contents contents = SealedFile.read(file, StoreFiles.PATIENTS);
          ref.expect(file, contents.checksum());
          try (DataInputStream in = contents.body()) {
            for (int left = in.readInt(); left > 0; left--) {
              int number = in.readInt();
              register(new String(in.readNBytes(in.readInt()), UTF_8), number);
            }
            return file;
          }
        });
  }
}
