package org.halvern.match.plan;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.halvern.model.query.Selector;

/** Operators, each after its operands, and the tables that they name by number. */
public record Program(List<Selector> selectors, List<Leaf> leaves, List<Use> uses, List<Op> ops) {
  public Op op(int number) {
    return ops.get(number);
  }

  /** In a damaged one, an operator could read itself without end. */
  public void checkOrder() {
    for (int op = 0; op < ops.size(); op++) {
      for (int operand : op(op).operands()) {
        checkArgument(operand < op, "an operator comes before its operand");
      }
    }
  }

  /** The operators that the given ones read, themselves included. */
  public BitSet reachableFrom(Collection<Integer> roots) {
    BitSet reached = new BitSet();
    roots.forEach(reached::set);
    for (int op = reached.length() - 1; op >= 0; op = reached.previousSetBit(op - 1)) {
      op(op).operands().forEach(reached::set);
    }
    return reached;
  }

  public List<Op.Select> selectsUnder(Collection<Integer> roots) {
    return reachableFrom(roots).stream()
        .mapToObj(this::op)
        .filter(Op.Select.class::isInstance)
        .map(Op.Select.class::cast)
        .toList();
  }

  /** The same operator, unless it may leave out all but each patient's first row. */
  public int whole(int rows) {
    return op(rows) instanceof Op.Earliest earliest ? earliest.all() : rows;
  }

  public Leaf leafOf(Op.Select select) {
    return leaves.get(select.leaf());
  }
}
