package org.halvern.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import java.io.DataInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import org.halvern.model.NameList;
import org.halvern.model.NameTable;
import org.halvern.storage.codec.SealedFile;

/**
 * The site's patients, by name and by local number. Safe for many threads.
 *
 * <pre>
 * file = count:i32 (number:i32 length:i32 utf8)*
 * </pre>
 */
public final class PatientTable {
  public static final int ABSENT = -1;

  // The table numbers names as they arrive, which need not be the order of their local numbers.
  private final NameTable names = new NameTable();
  private final IntArrayList numberOfEntry = new IntArrayList();
  private int[] entryOfNumberPlusOne = new int[0];

  PatientTable() {}

  /** Records a pair. Repeats are harmless, and numbers may arrive in any order. */
  public synchronized void register(String name, int number) {
    if (number >= 0 && numberOf(name) == number) {
      return;
    }
    if (!admits(name, number)) {
      throw new IllegalStateException("local number " + number + " contradicts the patient table");
    }
    if (number >= entryOfNumberPlusOne.length) {
      entryOfNumberPlusOne = Arrays.copyOf(entryOfNumberPlusOne, number + number / 2 + 1);
    }
    entryOfNumberPlusOne[number] = names.intern(name) + 1;
    numberOfEntry.add(number);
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

  public synchronized String nameOf(int number) {
    return names.names().get(entryOf(number));
  }

  public synchronized int size() {
    return numberOfEntry.size();
  }

  private int entryOf(int number) {
    return number < entryOfNumberPlusOne.length ? entryOfNumberPlusOne[number] - 1 : ABSENT;
  }

  /** Writes a stretch of the pairs, in order of arrival, without holding up other users. */
  FileRef writeTo(Path folder, int fromEntry, int toEntry) {
    int[] numbers;
    synchronized (this) {
      numbers = Arrays.copyOfRange(numberOfEntry.buffer, fromEntry, toEntry);
    }
    return write(folder, names.names(), fromEntry, numbers);
  }

  /** Writes consecutive names of a list, with their numbers. */
  static FileRef write(Path folder, NameList names, int firstName, int[] numbers) {
    String name = StoreFiles.newName("patients");
    Path file = folder.resolve(name);
    SealedFile.BodyWriter body =
        out -> {
          out.writeInt(numbers.length);
          for (int entry = 0; entry < numbers.length; entry++) {
            byte[] utf8 = names.utf8(firstName + entry);
            out.writeInt(numbers[entry]);
            out.writeInt(utf8.length);
            out.write(utf8);
          }
        };
    return new FileRef(
        name, StoreFiles.on(file, () -> SealedFile.write(file, StoreFiles.PATIENTS, body)));
  }

  /** Verifies a file and registers every pair in it. */
  void load(Path folder, FileRef ref) {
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
