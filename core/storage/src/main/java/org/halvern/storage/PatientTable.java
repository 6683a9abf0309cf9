package org.halvern.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.halvern.model.ErrorCode;
import org.halvern.model.NameList;
import org.halvern.model.NameTable;
import org.halvern.model.RangeLists;
import org.halvern.model.Ranges;
import org.halvern.model.Refusal;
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
@Decided
public final class PatientTable {
  public static final int ABSENT = -1;

  /** Besides the name: its slot and numbers here, and its range and rank for queries. */
  private static final int HEAP_BYTES_PER_PATIENT = 45;

  /** Its place in {@link #entryOfNumber}, and its range and rank for queries. */
  private static final int HEAP_BYTES_PER_ERASED = 16;

  /** The pairs of one moment: the erased ones, and then the others in order of arrival. */
  public static final class Frozen {
    private final RoaringBitmap erased;
    private final NameList names;
    private final int[] numbers;
    private final int named;

    private Frozen(RoaringBitmap erased, NameList names, IntArrayList numbers) {
      this.erased = erased;
      this.names = names;
      this.numbers = numbers.buffer;
      this.named = numbers.size();
    }

    public int count() {
      return erasedCount() + named;
    }

    /** Of each name with its number. It is never stored, since it would outlast an erasure. */
    public long digest() {
      long sum = 0;
      for (int entry = 0; entry < named; entry++) {
        sum +=
            Hashing.murmur3_128()
                .newHasher()
                .putInt(numbers[entry])
                .putBytes(names.utf8(entry))
                .hash()
                .asLong();
      }
      return sum;
    }

    /** While this stays the same, the pairs of an earlier moment are the first of a later one. */
    public int erasedCount() {
      return erased.getCardinality();
    }
  }

  // The table numbers names as they arrive, which need not be the order of their local numbers.
  private NameTable names = new NameTable();
  private IntArrayList numberOfEntry = new IntArrayList();
  private final RoaringBitmap erased = new RoaringBitmap();

  /** One more than the entry; 0 if there is none; for an erased name, its range's complement. */
  private int[] entryOfNumber = new int[0];

  private int nextNumber;
  private long namedBytes;
  private int erasedCount;
  private long order;

  PatientTable() {}

  public static long heapBytesOf(String name) {
    return (long) HEAP_BYTES_PER_PATIENT + Utf8.encodedLength(name);
  }

  /** About what a replica's heap holds for these patients. */
  public synchronized long heapBytes() {
    return namedBytes + erasedBytes();
  }

  /** The part of {@link #heapBytes} that erased patients still take. */
  public synchronized long erasedBytes() {
    return (long) HEAP_BYTES_PER_ERASED * erasedCount;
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
    add(name.getBytes(UTF_8), number);
  }

  private void add(byte[] utf8, int number) {
    if (number >= entryOfNumber.length) {
      entryOfNumber = Arrays.copyOf(entryOfNumber, number + number / 2 + 1);
    }
    if (entryOfNumber[number] == 0) {
      order += RangeLists.placeOf(number, Ranges.of(utf8));
    }
    if (Ranges.isErased(utf8)) {
      entryOfNumber[number] = ~Ranges.of(utf8);
      erased.add(number);
      erasedCount++;
    } else {
      entryOfNumber[number] = names.intern(utf8, 0, utf8.length) + 1;
      numberOfEntry.add(number);
      namedBytes += HEAP_BYTES_PER_PATIENT + utf8.length;
    }
    nextNumber = Math.max(nextNumber, number + 1);
  }

  /** Forgets the names of these numbers. One that comes again gets a new number. */
  public synchronized void erase(int[] numbers) {
    RoaringBitmap going = RoaringBitmap.bitmapOf(numbers);
    NameList oldNames = names.names();
    IntArrayList oldNumbers = numberOfEntry;
    names = new NameTable();
    numberOfEntry = new IntArrayList();
    namedBytes = 0;
    for (int entry = 0; entry < oldNumbers.size(); entry++) {
      int number = oldNumbers.get(entry);
      byte[] utf8 = oldNames.utf8(entry);
      add(going.contains(number) ? Ranges.erased(utf8) : utf8, number);
    }
  }

  /** Whether the pair is recorded, or neither its name nor its number is. */
  public synchronized boolean admits(String name, int number) {
    int known = numberOf(name);
    return number >= 0 && (known == number || (known == ABSENT && entryOf(number) == 0));
  }

  /** The local number, or {@link #ABSENT}. */
  public synchronized int numberOf(String name) {
    int entry = names.find(name);
    return entry == NameTable.ABSENT ? ABSENT : numberOfEntry.get(entry);
  }

  /**
   * Refuses an erased name. Names lie outside versions, so a reader that began before an erasure
   * still has the patient's rows, and would give them to whoever is called like the blank.
   */
  public String nameOf(int number) {
    byte[] name = utf8Of(number);
    if (Ranges.isErased(name)) {
      throw new Refusal(ErrorCode.ERASED_MEANWHILE, "a patient was erased meanwhile; try again");
    }
    return new String(name, UTF_8);
  }

  public synchronized boolean isErased(int number) {
    return entryOf(number) < 0;
  }

  /** {@link Ranges#erased} if it was erased, and empty if the last release passed it over. */
  public synchronized byte[] utf8Of(int number) {
    int entry = entryOf(number);
    if (entry < 0) {
      return Ranges.erasedIn(~entry);
    }
    return entry == 0 ? new byte[0] : names.names().utf8(entry - 1);
  }

  public synchronized int size() {
    return erasedCount + numberOfEntry.size();
  }

  /** The sum of the patients' {@link RangeLists#placeOf places}, which no erasure changes. */
  public synchronized long order() {
    return order;
  }

  /** Every patient's number is below this. */
  public synchronized int nextNumber() {
    return nextNumber;
  }

  private int entryOf(int number) {
    return number < entryOfNumber.length ? entryOfNumber[number] : 0;
  }

  public synchronized Frozen freeze() {
    return new Frozen(erased.clone(), names.names(), numberOfEntry);
  }

  /** Writes the pairs from one on, without holding up other users. */
  public FileRef writeTo(Path folder, Frozen frozen, int fromPair) {
    int[] erasedNumbers = frozen.erased.stream().skip(fromPair).toArray();
    int firstName = Math.max(0, fromPair - frozen.erasedCount());
    return write(
        folder,
        Ints.concat(erasedNumbers, Arrays.copyOfRange(frozen.numbers, firstName, frozen.named)),
        at ->
            at < erasedNumbers.length
                ? utf8Of(erasedNumbers[at])
                : frozen.names.utf8(firstName + at - erasedNumbers.length));
  }

  /** Writes numbers, with the name at each one's place. */
  public static FileRef write(Path folder, int[] numbers, IntFunction<byte[]> names) {
    String name = StoreFiles.newName("patients");
    Path file = folder.resolve(name);
    SealedFile.BodyWriter body =
        out -> {
          out.writeInt(numbers.length);
          for (int entry = 0; entry < numbers.length; entry++) {
            byte[] utf8 = names.apply(entry);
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
    forEachPair(folder, ref, this::register);
  }

  static void forEachPair(Path folder, FileRef ref, ObjIntConsumer<String> action) {
    Path file = folder.resolve(ref.name());

    StoreFiles.on(
        file,
        () -> {
          SealedFile.Contents contents = SealedFile.read(file, StoreFiles.PATIENTS);
          ref.expect(file, contents.checksum());
          try (DataInputStream in = contents.body()) {
            for (int left = in.readInt(); left > 0; left--) {
              int number = in.readInt();
              action.accept(new String(in.readNBytes(in.readInt()), UTF_8), number);
            }
            return file;
          }
        });
  }
}
