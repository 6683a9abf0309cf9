package org.halvern.formats.vocabulary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.carrotsearch.hppc.IntArrayList;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Locale;
import java.util.Set;

/** Synonyms in a temporary file, since a whole vocabulary's links already fill the heap. */
final class SynonymWords {
  private static final Splitter INTO_WORDS =
      Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

  private final FileChannel file;
  private final DataOutputStream out;

  /** By a code's number, where its last synonym starts, or 0. Each points to the one before. */
  private final IntArrayList last = new IntArrayList();

  private ByteBuffer written = ByteBuffer.allocate(0);

  SynonymWords() throws IOException {
    file = FileChannel.open(Files.createTempFile("halvern", null), READ, WRITE, DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
    out.write(0);
  }

  void add(int number, String synonym) throws IOException {
    if (out.size() > VocabularyFile.MAX_BYTES) {
      throw VocabularyFile.tooLarge();
    }
    if (number >= last.size()) {
      last.resize(number + 1);
    }
    byte[] text = synonym.toLowerCase(Locale.ROOT).getBytes(UTF_8);
    out.writeInt(last.set(number, out.size()));
    out.writeInt(text.length);
    out.write(text);
  }

  /** The words that the name lacks. Nothing can be added afterwards. */
  String beyond(String name, int number) throws IOException {
    if (file.isOpen()) {
      try (file) {
        out.flush();
        written = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
      }
    }
    int first = number < last.size() ? last.get(number) : 0;
    if (first == 0) {
      return "";
    }
    Set<String> known = Sets.newHashSet(INTO_WORDS.split(name.toLowerCase(Locale.ROOT)));
    var words = new StringBuilder();
    for (int at = first; at > 0; at = written.getInt(at)) {
      ByteBuffer text = written.slice(at + 2 * Integer.BYTES, written.getInt(at + Integer.BYTES));
      for (String word : INTO_WORDS.split(UTF_8.decode(text))) {
        if (known.add(word)) {
          words.append(words.isEmpty() ? "" : " ").append(word);
        }
      }
    }
    return words.toString();
  }
}
