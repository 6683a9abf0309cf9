package org.halvern.synthetic.omop;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Closer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.halvern.model.Draft;
import org.halvern.model.Refusal;

/**
 * The files of a synthetic OMOP data set: a vocabulary, a folder for each site, and what they were
 * made from. Tables are gzipped CSV.
 */
public record OmopFolder(Path root) {
  private static final int VERSION = 1;
  private static final int PATIENTS_PER_PIECE = 32;
  private static final int CONCEPTS_PER_PIECE = 2048;
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Stored(int version, OmopRecipe recipe) {}

  /** Some rows, as a gzip member for each table. Members one after another are a gzip file. */
  private record Piece(List<byte[]> members, long rows) {}

  public Path vocabulary() {
    return root.resolve("vocabulary");
  }

  public Path site(String site) {
    return root.resolve("sites").resolve(site);
  }

  public static Path table(Path folder, OmopTable table) {
    return folder.resolve(table.label() + ".csv.gz");
  }

  public Library library() throws IOException {
    return Library.read(libraryFile());
  }

  public OmopRecipe recipe() throws IOException {
    if (!Files.isRegularFile(recipeFile())) {
      throw new Refusal(
          Refusal.Kind.BAD_INPUT, root + " is not a folder that generate --library has finished");
    }
    String unreadable = recipeFile() + " is damaged or from another version of Halvern";
    try {
      Stored stored = JSON.readValue(recipeFile().toFile(), Stored.class);
      if (stored.version != VERSION) {
        throw new Refusal(Refusal.Kind.BAD_INPUT, unreadable);
      }
      return stored.recipe;
    } catch (JacksonException e) {
      throw new Refusal(Refusal.Kind.BAD_INPUT, unreadable);
    }
  }

  /**
   * Writes the vocabulary and some of the sites, and returns how many rows those sites have.
   *
   * @param progress told of rows as they are written
   */
  public long write(OmopRecipe recipe, Path library, List<String> sites, LongConsumer progress)
      throws IOException {
    var rows = new OmopRows(recipe, Library.read(library));
    Files.createDirectories(root);
    Files.deleteIfExists(recipeFile());

    writeTables(vocabulary(), true, vocabularyPieces(rows.vocabulary()), progress);
    long count = 0;
    for (String name : sites) {
      int site = rows.outlines().sites().indexOf(name);
      Stream<Consumer<RowSink>> pieces =
          Stream.concat(
              Stream.of(out -> rows.writeProviders(site, out)),
              pieces(
                  0, recipe.patients(), PATIENTS_PER_PIECE, (out, p) -> rows.write(site, p, out)));
      count += writeTables(site(name), false, pieces, progress);
    }
    describe(recipe, library);
    return count;
  }

  /**
   * Writes no tables, but only what they follow from. Refuses to change that, other than by adding
   * patients.
   */
  public void growTo(OmopRecipe recipe, Path library) throws IOException {
    Library definitions = Library.read(library);
    if (Files.exists(recipeFile())) {
      OmopRecipe old = recipe();
      if (old.concepts() != recipe.concepts() || !library().equals(definitions)) {
        throw new Refusal(
            Refusal.Kind.BAD_INPUT,
            "this cluster was filled with --library %s --vocabulary-size %d; use those, or a new cluster"
                .formatted(libraryFile(), old.concepts()));
      } else if (old.patients() > recipe.patients()) {
        return;
      }
    }
    Files.createDirectories(root);
    describe(recipe, library);
  }

  private void describe(OmopRecipe recipe, Path library) throws IOException {
    try (Draft draft = Draft.in(root)) {
      Files.write(draft.path(), Files.readAllBytes(library));
      draft.saveAs(libraryFile());
    }
    try (Draft draft = Draft.in(root)) {
      JSON.writeValue(draft.path().toFile(), new Stored(VERSION, recipe));
      draft.saveAs(recipeFile());
    }
  }

  private Path recipeFile() {
    return root.resolve("omop.json");
  }

  private Path libraryFile() {
    return root.resolve("library");
  }

  private static Stream<Consumer<RowSink>> vocabularyPieces(InventedVocabulary vocabulary) {
    Stream<Consumer<RowSink>> all = Stream.of(vocabulary::writeNamed);
    for (Domain domain : Domain.values()) {
      DomainConcepts concepts = vocabulary.of(domain);
      var ids = concepts.standardIds().summaryStatistics();
      ObjIntConsumer<RowSink> standard = (out, id) -> vocabulary.writeStandard(concepts, id, out);
      ObjIntConsumer<RowSink> source = (out, n) -> vocabulary.writeSource(concepts, n, out);
      all =
          Stream.concat(all, pieces(ids.getMin(), ids.getMax() + 1, CONCEPTS_PER_PIECE, standard));
      all = Stream.concat(all, pieces(0, concepts.sourceCount(), CONCEPTS_PER_PIECE, source));
    }
    return all;
  }

  private static Stream<Consumer<RowSink>> pieces(
      int from, int to, int size, ObjIntConsumer<RowSink> rowsOf) {
    return IntStream.iterate(from, first -> first < to, first -> first + size)
        .mapToObj(
            first ->
                out ->
                    IntStream.range(first, Math.min(to, first + size))
                        .forEach(each -> rowsOf.accept(out, each)));
  }

  /** Under other names until all are whole, since a file cut after a member would load cleanly. */
  private static long writeTables(
      Path folder, boolean ofVocabulary, Stream<Consumer<RowSink>> pieces, LongConsumer progress)
      throws IOException {
    List<OmopTable> tables =
        Arrays.stream(OmopTable.values()).filter(t -> t.isVocabulary() == ofVocabulary).toList();
    Files.createDirectories(folder);
    long rows = 0;
    try (Closer closer = Closer.create()) {
      List<Draft> drafts = new ArrayList<>();
      List<OutputStream> files = new ArrayList<>();
      for (OmopTable table : tables) {
        Draft draft = new Draft(folder.resolve(".partial-" + table.label()));
        closer.register(draft::close);
        drafts.add(draft);
        files.add(closer.register(Files.newOutputStream(draft.path())));
        files.getLast().write(gzipped(TableTexts.header(table)));
      }
      int threads = Runtime.getRuntime().availableProcessors();
      var made = pieces.gather(Gatherers.mapConcurrent(threads, p -> make(p, tables))).iterator();
      while (made.hasNext()) {
        Piece piece = made.next();
        for (int i = 0; i < tables.size(); i++) {
          files.get(i).write(piece.members.get(i));
        }
        rows += piece.rows;
        progress.accept(piece.rows);
      }
      for (int i = 0; i < tables.size(); i++) {
        files.get(i).close();
        drafts.get(i).saveAs(table(folder, tables.get(i)));
      }
    }
    return rows;
  }

  private static Piece make(Consumer<RowSink> rows, List<OmopTable> tables) {
    var texts = new TableTexts();
    rows.accept(texts);
    return new Piece(tables.stream().map(t -> gzipped(texts.bytes(t))).toList(), texts.rows());
  }

  private static byte[] gzipped(byte[] text) {
    if (text.length == 0) {
      return text;
    }
    var member = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(member)) {
      gzip.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return member.toByteArray();
  }
}
