package org.halvern.ledger.server;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.halvern.ledger.wire.MergedPair;

/** A person is all the records that links join. */
final class RecordGraph {
  private final SetMultimap<ByteString, ByteString> neighbours = HashMultimap.create();

  RecordGraph(Iterable<MergedPair> links) {
    for (MergedPair link : links) {
      neighbours.put(link.getRecord(), link.getSurvivor());
      neighbours.put(link.getSurvivor(), link.getRecord());
    }
  }

  /** These records, and all others of the same people. */
  Set<ByteString> recordsOf(Iterable<ByteString> some) {
    return Sets.newHashSet(Traverser.<ByteString>forGraph(neighbours::get).breadthFirst(some));
  }

  Set<ByteString> linkedRecords() {
    return neighbours.keySet();
  }

  /** Those who have several records. */
  List<Set<ByteString>> all() {
    Set<ByteString> seen = new HashSet<>();
    List<Set<ByteString>> people = new ArrayList<>();
    for (ByteString record : linkedRecords()) {
      if (!seen.contains(record)) {
        people.add(recordsOf(List.of(record)));
        seen.addAll(people.getLast());
      }
    }
    return people;
  }
}
