package org.halvern.gateway.privacy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.LongStream;
import org.halvern.model.CodeSet;
import org.halvern.model.query.Cohort;
import org.halvern.model.query.Guard;
import org.halvern.model.query.Measure;
import org.halvern.model.query.Pattern;
import org.halvern.model.query.Selector;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a checked query, or any tree of records, so that its wording does not count: names,
 * comments, units of time, and such order or repeats as change nothing.
 */
public final class QueryHash {
  private final IdentityHashMap<Object, Long> known = new IdentityHashMap<>();
  private final boolean withIndex;

  /** What counts in a list besides its items. */
  private enum Kept {
    NOTHING,
    REPEATS,
    ORDER
  }

  /**
   * @param withIndex whether what is counted turns on the index, and so on the order of an AND
   */
  public QueryHash(boolean withIndex) {
    this.withIndex = withIndex;
  }

  /** Trees that share parts are hashed faster by one instance. */
  public long of(Object tree) {
    return hash(tree, Kept.NOTHING);
  }

  /** Two queries with one hash but other members would give their difference away. */
  private Kept keptIn(Record record) {
    return switch (record) {
      case Selector _, Pattern.Alternatives _, Pattern.Guarded _, Cohort.Union _, Measure _ ->
          Kept.NOTHING;
      case Cohort.Intersection _ -> withIndex ? Kept.ORDER : Kept.NOTHING;
      case Guard _ -> Kept.REPEATS;
      default -> Kept.ORDER;
    };
  }

  private long hash(@Nullable Object node, Kept kept) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    switch (node) {
      case null -> {}
      // These two keep the noise that they had as a flag.
      case Guard.Where where
          when where == Guard.Where.ANYWHERE || where == Guard.Where.SAME_VISIT -> {
        return hash(where == Guard.Where.SAME_VISIT, kept);
      }
      case Selector.AnyOf(List<Selector> branches)
          when branches.stream().map(this::of).distinct().limit(2).count() == 1 -> {
        return of(branches.getFirst());
      }
      case CodeSet codes -> {
        Long hash = known.get(codes);
        if (hash == null) {
          hash = hash(List.copyOf(codes), Kept.NOTHING);
          known.put(codes, hash);
        }
        return hash;
      }
      case Collection<?> items -> {
        LongStream hashes = items.stream().mapToLong(item -> hash(item, Kept.NOTHING));
        hashes = kept == Kept.ORDER ? hashes : hashes.sorted();
        (kept == Kept.NOTHING ? hashes.distinct() : hashes).forEachOrdered(hasher::putLong);
      }
      case Record record -> {
        // Definitions are shared, and a tree that repeats them can be exponentially large.
        Long hash = known.get(record);
        if (hash == null) {
          hasher.putUnencodedChars(record.getClass().getSimpleName());
          for (RecordComponent part : record.getClass().getRecordComponents()) {
            hasher.putLong(hash(read(part, record), keptIn(record)));
          }
          hash = hasher.hash().asLong();
          known.put(record, hash);
        }
        return hash;
      }
      default -> hasher.putUnencodedChars(node.toString());
    }
    return hasher.hash().asLong();
  }

  private static @Nullable Object read(RecordComponent part, Record record) {
    try {
      return part.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("a query's records are public", e);
    }
  }
}
