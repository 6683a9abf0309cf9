package org.halvern.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A seeded, endless series of queries. None comes twice, until all definitions have come. For one
 * thread.
 */
public final class Workload {
  /** One query, the shape that it was made from, and what it asks for. */
  public record Item(Shape shape, String text, AnswerForm form) {}

  /** Every shape. Within a class, weights fall as 1 / rank. */
  public static final ImmutableList<Shape> SHAPES = readShapes("shapes.txt");

  /** A second set with the same mix, which nobody tunes on. It is for final figures only. */
  public static final ImmutableList<Shape> KEPT_BACK_SHAPES = readShapes("kept-back-shapes.txt");

  /** Each times one form of the language. They run only if they are named. */
  public static final ImmutableList<Shape> FORM_SHAPES = readShapes("form-shapes.txt");

  private static final double GOLDEN_STEP = 0.6180339887498949;
  private static final double ROOT_STEP = Math.sqrt(2) - 1;
  private static final int MAX_REDRAWS = 10_000;

  private final List<Shape> shapes;
  private final EvenDraw<Shape> shapeDraw;
  private final EvenDraw<AnswerForm> formDraw;
  private final Iterator<Shape> definitions;
  private final SplittableRandom random;
  private final Set<Long> fingerprints = new HashSet<>();

  /** Draws on some shapes and forms, in proportion to their weights. */
  public Workload(long seed, List<Shape> shapes, Set<AnswerForm> forms) {
    this.shapes = List.copyOf(shapes);
    this.random = Seeds.random(seed, 5);
    double start = random.nextDouble();
    this.shapeDraw = new EvenDraw<>(this.shapes, Shape::weight, GOLDEN_STEP, start);
    this.formDraw =
        new EvenDraw<>(forms.stream().sorted().toList(), AnswerForm::share, ROOT_STEP, start);
    List<Shape> shuffled =
        shapes.stream().filter(s -> s.definition() != null).collect(toCollection(ArrayList::new));
    Collections.shuffle(shuffled, Seeds.random(seed, 6));
    this.definitions = Iterators.cycle(shuffled);
  }

  /** Of bare counts. */
  public Workload(long seed, List<Shape> shapes) {
    this(seed, shapes, Set.of(AnswerForm.COUNT));
  }

  public List<Shape> shapes() {
    return shapes;
  }

  public Item next() {
    return next(definitions.hasNext() ? definitions.next() : shapeDraw.next());
  }

  public Item next(Shape shape) {
    if (shape.definition() != null) {
      return new Item(shape, shape.template(), formDraw.next());
    }
    for (int draw = 0; draw < MAX_REDRAWS; draw++) {
      String text = new Blanks(random).fill(shape.template());
      if (fingerprints.add(Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong())) {
        return new Item(shape, text, formDraw.next());
      }
    }
    throw new IllegalStateException("shape " + shape.name() + " has run out of new queries");
  }

  private static ImmutableList<Shape> readShapes(String resource) {
    List<List<String>> rows;
    try {
      rows =
          Resources.readLines(Resources.getResource(Workload.class, resource), UTF_8).stream()
              .filter(line -> !line.isBlank() && !line.startsWith("#"))
              .map(Splitter.on('|').trimResults()::splitToList)
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ImmutableList.Builder<Shape> shapes = ImmutableList.builder();
    for (QueryClass kind : QueryClass.values()) {
      List<List<String>> ranked = rows.stream().filter(r -> r.get(0).equals(kind.label())).toList();
      double harmonic = IntStream.rangeClosed(1, ranked.size()).mapToDouble(r -> 1.0 / r).sum();
      for (int rank = 1; rank <= ranked.size(); rank++) {
        List<String> row = ranked.get(rank - 1);
        shapes.add(new Shape(row.get(1), kind, kind.share() / rank / harmonic, row.get(2)));
      }
    }
    return shapes.build();
  }
}
