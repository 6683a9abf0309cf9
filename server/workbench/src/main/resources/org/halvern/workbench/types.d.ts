// The bodies of the HTTP API that the page reads; openapi.yaml describes them in full.

/** A number, or the words that stand for one that this token may not see. */
export type Count = number | string;

type Month = string | null;

export interface Snapshot {
  id: string;
  date?: string;
  /** Null while it is pinned. A gateway of release 0.5 gives none. */
  keptUntil?: string | null;
  versions: Record<string, number>;
  vocabularyVersion: number;
}

export interface Cell {
  label: string;
  count: Count;
}

export interface Breakdown {
  sex: Cell[];
  age: Cell[];
  year: Cell[];
  periods?: number;
  openPeriods?: number;
  personYears?: number;
}

/** A report's figures for the whole and, if it has factors, for each stratum. */
type Stratified<Figures> = Figures & {
  name: string;
  by?: string[];
  strata?: (Figures & { labels: string[]; people: Count })[];
};

export interface Day {
  day: number;
  atRisk: number;
  events: number;
  censored: number;
  survival: number;
  /** Null once survival is 0. A gateway of release 0.5 gives no band. */
  lower?: number | null;
  upper?: number | null;
}

export type Row = Stratified<{ count: Count }>;

export type TimeTo = Stratified<{
  people: Count;
  events: Count;
  personYears?: number;
  curve?: Day[];
}>;

export type Rate = Stratified<{ people: number; events: number; personDays: number }>;

export interface Bin {
  from: number | null;
  to: number | null;
  count: Count;
}

export interface Binned {
  name: string;
  bins: Bin[];
  missing: Count;
  unclear: Count;
}

export interface BySite {
  name: string;
  sites: { site: string; count: Count }[];
  missing: Count;
}

export type Report = Row | TimeTo | Rate | Binned | BySite;

export interface Complete {
  status: "complete";
  notes: string[];
  count: Count;
  unmatchedCodes: string[];
  unmatchedTags: string[];
  attrition: { after: string; count: Count; without?: Count }[];
  snapshot: Snapshot;
  breakdown?: Breakdown;
  sites?: string[];
  bySite?: { site: string; count: Count }[];
  reports?: Report[];
  left?: Count;
  coverage?: { code: string; site: string; patients: Count; from: Month; to: Month }[];
  stats: { millis: number };
  blurred?: boolean;
}

export interface Incomplete {
  status: "incomplete";
  notes: string[];
  missingSites: string[];
  canBeFinished: boolean;
  lostSites?: string[];
  sites?: string[];
  certainCount: Count;
  maxCount?: Count;
  reachableCount: Count;
  withheldSites?: string[];
  blurred?: boolean;
  snapshot: Snapshot;
}

export type Answer = Complete | Incomplete;

/** A query, on the newest snapshot unless one is named. */
export interface Question {
  query: string;
  snapshot?: string;
  /** The snapshot whose members are left out. */
  newSince?: string;
  /** Absent for all sites. */
  sites?: string[];
}

export interface Holder {
  name: string;
  roles: string[];
  expires?: string;
}

export interface Code {
  code: string;
  name: string;
  units: string[];
  patients: Count;
  descendants: number;
  mapped?: number;
}

export interface CodeName {
  code: string;
  name: string;
  known: boolean;
  descendants?: number;
  suggestion?: string;
}

export interface Found<Entry> {
  codes: Entry[];
  missingSites: string[];
  partialSites: string[];
  blurred?: boolean;
}

export interface FoundCodes extends Found<Code> {
  nearMisses?: { search: string; codes: Code[] };
}

/** A code or tag of the editor's query that matches nothing. */
export interface Unmatched {
  code: string;
  isTag?: boolean;
  why: string;
  needsUnder?: boolean;
  suggestion?: string;
}

export type Sites = Record<string, { name: string; standing: string; roundTripMillis: number }[]>;

export interface Condition {
  side: "before" | "after" | "around" | "since_last_step" | "at" | "during";
  forbids: boolean;
  label: string;
  window: string;
}

export type Outline =
  | { kind: "Step"; pick: "any" | "first" | "last"; label: string }
  | { kind: "Picked"; pick: "first" | "last"; step: Outline; label: string }
  | { kind: "Periods"; entries: Outline; exits: string[]; joined: string }
  | { kind: "Guarded"; step: Outline; conditions: Condition[] }
  | { kind: "Sequence"; parts: Outline[]; gaps: string[] }
  | { kind: "Spanned"; pattern: Outline; limit: string }
  | { kind: "AnyOf"; branches: Outline[] }
  | { kind: "AllOf"; included: Outline[]; excluded: Outline[] };

export interface RecordLabel {
  id: string;
  who: string;
  time: string;
  keptUntil: string;
}

export interface KeptRecord extends RecordLabel {
  /** Absent for an ATLAS definition. */
  query?: string;
  options: { sites?: string[] };
  answer: { count: number; snapshot: Snapshot };
  release: string;
}

export interface Difference {
  path: string;
  kept: unknown;
  now: unknown;
}

/** A saved definition, without its text. */
export interface Definition {
  name: string;
  version: number;
  who: string;
  whoName?: string;
  time: string;
}
