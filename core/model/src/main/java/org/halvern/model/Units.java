package org.halvern.model;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which spellings name one unit. No number is ever converted: two spellings are one unit only if a
 * value is the same number in both. Snapshots rely on these tables, so changing them needs a new
 * version of {@link Snapshot#rules}.
 */
public final class Units {
  /** Spellings of one factor of a unit. Each line's first stands for the rest. */
  private static final String FACTORS =
      """
      L l liter litre
      dL dl DL deciliter decilitre
      mL ml cc cm3 milliliter millilitre
      uL ul UL mcL mcl mm3 cumm microliter microlitre
      fL fl FL um3 femtoliter femtolitre
      kg KG Kg kilogram
      g gm gram
      mg milligram
      ug UG mcg MCG microgram
      ng NG nanogram
      pg picogram
      mol MOL
      mmol mMol millimole
      umol UMOL uMol mcmol micromole
      nmol NMOL nMol
      pmol pMol
      meq mEq 10*-3.eq
      mosm mOsm mOsmol mosmol
      U [U] u unit units Unit Units
      mU m[U] 10*-3.[U]
      kU k[U] 10*3.[U]
      [IU] [iU] IU iU iu [iu]
      m[IU] m[iU] mIU miU 10*-3.[iU] 10*-3.[IU]
      u[IU] u[iU] uIU uiU mcIU 10*-6.[iU] 10*-6.[IU]
      k[IU] k[iU] kIU 10*3.[iU] 10*3.[IU]
      10*3 10^3 10E3 10e3 x10*3 x10^3 x10E3 X10E3 x10(3) thou
      10*6 10^6 10E6 10e6 x10*6 x10^6 x10E6 X10E6 x10(6) mill
      10*9 10^9 10E9 10e9 x10*9 x10^9 x10E9 X10E9 x10(9)
      10*12 10^12 10E12 10e12 x10*12 x10^12 x10E12 X10E12 x10(12)
      s sec secs second seconds
      min mins minute minutes
      h hr hrs hour hours
      d day days
      24h (24.h) 24.h 24hr 24hrs
      m2 m^2 m*2
      1.73m2 {1.73_m2} {1.73m2} 1.73.m2 (1.73.m2) (173.10*-2.m2) 1.73m^2 1.73sqm
      mm[Hg] mmHg mmhg MMHG
      cm[H2O] cmH2O
      Cel °C degC
      [degF] °F degF
      [lb_av] lb lbs
      [in_i] in inch inches
      % percent
      [HPF] HPF hpf
      [LPF] LPF lpf
      {copies} copies
      {cells} cells
      {beats} beats
      {breaths} breaths
      """;

  /** Whole units, with their factors spelled as above, in which a value is the same number. */
  private static final String WHOLES =
      """
      10*9/L 10*3/uL K/uL k/uL /nL
      10*12/L 10*6/uL M/uL /pL
      /uL {cells}/uL 10*6/L
      /min {beats}/min {breaths}/min {counts}/min {count}/min 1/min bpm BPM
      ug/L ng/mL
      ng/L pg/mL
      mg/L ug/mL
      g/L mg/mL
      m[IU]/L u[IU]/mL
      [IU]/L m[IU]/mL
      U/L mU/mL
      mL/min/1.73m2 mL/min/{1.73}
      """;

  /** In capitals M may be mega, so only whole units where that makes no sense are read as milli. */
  private static final List<String> IN_CAPITALS =
      List.of("mg/dL", "mg/L", "g/dL", "ng/mL", "pg/mL", "ug/mL", "mmol/L", "pmol/L", "meq/L");

  private static final Map<String, String> BY_FACTOR = table(FACTORS);
  private static final Map<String, String> BY_WHOLE = table(WHOLES);
  private static final Map<String, String> BY_CAPITALS =
      IN_CAPITALS.stream().collect(Collectors.toUnmodifiableMap(Ascii::toUpperCase, unit -> unit));

  private Units() {}

  /** Every spelling that the tables have of a unit, or of a part of one between slashes. */
  public static Set<String> factorSpellings() {
    return Sets.union(BY_FACTOR.keySet(), BY_WHOLE.keySet());
  }

  public static boolean areSame(String one, String other) {
    return one.equals(other) || canonical(one).equals(canonical(other));
  }

  /** The one spelling that stands for all those of this unit. */
  public static String canonical(String unit) {
    // This also turns a raised 2 into 2, and the micro sign into a Greek mu.
    String plain =
        CharMatcher.whitespace()
            .removeFrom(Normalizer.normalize(unit, Normalizer.Form.NFKC))
            .replace('μ', 'u');
    String whole =
        Splitter.on('/')
            .splitToStream(BY_CAPITALS.getOrDefault(plain, plain))
            .map(factor -> BY_FACTOR.getOrDefault(factor, factor))
            .collect(Collectors.joining("/"));
    return BY_WHOLE.getOrDefault(whole, whole);
  }

  private static Map<String, String> table(String lines) {
    ImmutableMap.Builder<String, String> table = ImmutableMap.builder();
    lines
        .lines()
        .map(line -> Splitter.on(' ').splitToList(line))
        .forEach(spellings -> spellings.forEach(each -> table.put(each, spellings.getFirst())));
    return table.buildOrThrow();
  }
}
