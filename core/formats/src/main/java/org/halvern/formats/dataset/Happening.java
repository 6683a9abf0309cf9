package org.halvern.formats.dataset;

import org.halvern.formats.table.When;
import org.jspecify.annotations.Nullable;

/** A fact with a sound date, on its way to being events. */
public final class Happening {
  public final Entry entry;
  public final Fact fact;
  public final Fact.Former former;

  /** A date alone that has moved keeps its {@code date} and changes its {@code time}. */
  public When start;

  /** Never before the start. An open span may have one: how far it is known to have lasted. */
  @Nullable When end;

  boolean open;

  /** Whether it is a death with no date, which follows all else on the date that it is given. */
  boolean comesLast;

  /** Of an admission, its stay; likewise of the discharge. */
  public Stays.@Nullable Stay stay;

  /** The stay that this one's row is a visit of, with which it is over at the latest. */
  Stays.@Nullable Stay within;

  /** Of a period, the happening that its end is. */
  public @Nullable Happening closing;

  Happening(Entry entry, Fact fact, Fact.Former former, When start) {
    this.entry = entry;
    this.fact = fact;
    this.former = former;
    this.start = start;
  }

  /** This one's end as a happening of its own. */
  public Happening endAs(Fact.Role role, String code, When when) {
    Fact ending = new Fact(role, when).code(code);
    return new Happening(entry, ending, new Fact.Former(former.end(), null, Double.NaN, ""), when);
  }
}
