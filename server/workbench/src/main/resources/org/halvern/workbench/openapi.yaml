openapi: 3.1.0
info:
  title: Halvern
  version: "0.7.0"
  description: |
    Exact temporal patient cohorts over histories scattered across hospitals.
    An operation's tags name the kinds of node that serve it; `halvern status --json` lists their URLs.
    Its security entry names a role that may use it. An admin may use all.
servers:
  - {url: /, description: This gateway}
tags:
  - {name: gateway, description: Any gateway.}
  - {name: site, description: Any replica of the site concerned.}
  - {name: ledger, description: Any ledger node.}
security: [{token: [admin]}]

paths:
  /v1/queries:
    post:
      operationId: query
      summary: Run a query. Closing the connection cancels it.
      tags: [gateway]
      parameters:
        - {$ref: "#/components/parameters/LoadWait"}
        - {$ref: "#/components/parameters/ProgressKey"}
      security: [{token: [counts]}, {token: [members]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [{required: [query]}, {required: [atlas]}]
              properties:
                query: {$ref: "#/components/schemas/QueryText"}
                atlas: {type: object, description: An ATLAS cohort definition or concept set.}
                members: {type: boolean, default: false, description: Needs the role members.}
                index: {type: boolean, default: false, description: Needs the role members.}
                attrition: {type: boolean, default: false}
                impact: {type: boolean, default: false, description: "Implies attrition, and adds without to up to 64 of its rows. Not with newSince."}
                breakdown: {type: boolean, default: false}
                sites: {$ref: "#/components/schemas/ChosenSites"}
                bySite: {type: boolean, default: false, description: Needs the role sites.}
                newSince: {type: string, description: The id of a snapshot whose members are left out.}
                coverage: {type: boolean, default: false, description: Needs the role sites.}
                snapshot: {$ref: "#/components/schemas/SnapshotId"}
                timeoutMs: {$ref: "#/components/schemas/Timeout"}
                waitMs: {$ref: "#/components/schemas/Wait"}
                keep: {type: boolean, default: false, description: "Keeps a complete answer and its snapshot for 730 days. Needs the roles keep and members. Not with members, index or newSince. A retry with the same Idempotency-Key gets the first reply, and makes no second record. Past 20 records for a token, 1,000 in all or 4 MiB in one, the reply is 413."}
                runId: {type: string, description: A new random name for this request.}
                countOf: {type: string, description: "Asks only for the count of the request with this runId, on its snapshot. Repeat its query or atlas, sites and newSince, to the same gateway. It costs no query, works once for each run, and gets 404 if the run is not there."}
                explain: {type: boolean, default: false, description: Passed over without the role members.}
      responses:
        "200":
          description: The exact cohort. If Accept names application/vnd.halvern.answer.v1, as the Java client's does, any answer that lists patients comes in that binary form.
          content: {application/json: {schema: {$ref: "#/components/schemas/Complete"}}}
        "503": {$ref: "#/components/responses/IncompleteOrUnavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cohorts:
    post:
      operationId: exportCohort
      summary: Export a query's cohort, with index dates.
      tags: [gateway]
      parameters:
        - {$ref: "#/components/parameters/LoadWait"}
        - {$ref: "#/components/parameters/ProgressKey"}
      security: [{token: [members]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [{required: [query]}, {required: [atlas]}]
              properties:
                query: {$ref: "#/components/schemas/QueryText"}
                atlas: {type: object, description: An ATLAS cohort definition or concept set.}
                breakdown: {type: boolean, default: false}
                sites: {$ref: "#/components/schemas/ChosenSites"}
                bySite: {type: boolean, default: false, description: Needs the role sites.}
                newSince: {type: string, description: The id of a snapshot whose members are left out.}
                coverage: {type: boolean, default: false, description: Needs the role sites.}
                columns: {type: boolean, default: false, description: "One row for each member, with the age, the sex and the reports. For csv only."}
                format: {type: string, enum: [csv, omop], default: csv}
                cohortId: {type: integer, minimum: 1, maximum: 2147483647, description: For omop only; 1 if absent.}
                snapshot: {$ref: "#/components/schemas/SnapshotId"}
                timeoutMs: {$ref: "#/components/schemas/Timeout"}
                waitMs: {$ref: "#/components/schemas/Wait"}
      responses:
        "200":
          description: The table cohort.csv, and the record cohort.json of how it was made.
          headers: {Halvern-Count: {description: How many patients the table has., schema: {type: integer}}}
          content: {application/zip: {}}
        "503": {$ref: "#/components/responses/IncompleteOrUnavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recruits:
    post:
      operationId: listRecruits
      summary: List the members that a saved definition's one SITE OF gives to a site.
      tags: [gateway]
      parameters:
        - {$ref: "#/components/parameters/LoadWait"}
        - {$ref: "#/components/parameters/ProgressKey"}
      security: [{token: ["recruit:SITE:NAME@VERSION:SNAPSHOT"]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [site, snapshot, definition]
              properties:
                site: {type: string}
                snapshot: {$ref: "#/components/schemas/SnapshotId"}
                definition: {type: string, description: "A name and version, such as trial@2."}
                timeoutMs: {$ref: "#/components/schemas/Timeout"}
      responses:
        "200":
          description: The sorted pseudonyms, and nothing else.
          content:
            application/json:
              schema:
                type: object
                required: [patients]
                properties: {patients: {$ref: "#/components/schemas/Texts"}}
        "503":
          description: A site is missing, or the gateway cannot answer now.
          content:
            application/json:
              schema:
                oneOf:
                  - {$ref: "#/components/schemas/Error"}
                  - type: object
                    required: [status, missingSites]
                    properties:
                      status: {const: incomplete}
                      missingSites: {$ref: "#/components/schemas/Texts"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records:
    get:
      operationId: listRecords
      summary: List the token's own records, or for an admin all. The newest comes first.
      tags: [gateway]
      security: [{token: [members]}]
      responses:
        "200":
          description: The records, without their queries and answers.
          content:
            application/json:
              schema:
                type: object
                required: [items]
                properties:
                  items:
                    type: array
                    items:
                      type: object
                      required: [id, who, time, keptUntil]
                      properties:
                        id: {type: string}
                        who: {type: string}
                        time: {type: string, format: date-time}
                        keptUntil: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{record}:
    parameters: [{name: record, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getRecord
      summary: Read a record. It needs the role sites too, if its query did.
      tags: [gateway]
      security: [{token: [members]}]
      responses:
        "200":
          description: The record, as it was kept.
          content:
            application/json:
              schema:
                type: object
                required: [id, who, time, keptUntil, options, answer, release, vocabularyVersion]
                properties:
                  id: {type: string}
                  who: {type: string}
                  time: {type: string, format: date-time}
                  keptUntil: {type: string, format: date-time}
                  query: {$ref: "#/components/schemas/QueryText"}
                  atlas: {type: object, additionalProperties: true, description: In place of query.}
                  options: {type: object, additionalProperties: true, description: "The request's other fields, less keep, snapshot, timeoutMs, waitMs and runId."}
                  answer: {type: object, additionalProperties: true, description: "The Complete answer, less stats and record."}
                  release: {type: string}
                  vocabularyVersion: {type: integer}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropRecord
      summary: Drop a record for good, as its maker or an admin. Its snapshot may expire at once.
      tags: [gateway]
      security: [{token: [members]}]
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      responses:
        "200":
          description: It is gone.
          content: {application/json: {schema: {type: object, required: [dropped], properties: {dropped: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/reruns:
    post:
      operationId: rerunRecord
      summary: Ask a record's query again on its snapshot, and compare count, attrition, breakdown, bySite and reports.
      tags: [gateway]
      parameters:
        - {$ref: "#/components/parameters/LoadWait"}
        - {$ref: "#/components/parameters/ProgressKey"}
      security: [{token: [members]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [record]
              properties:
                record: {type: string}
                timeoutMs: {$ref: "#/components/schemas/Timeout"}
                waitMs: {$ref: "#/components/schemas/Wait"}
      responses:
        "200":
          description: Each figure that differs. Lists of unequal length are one difference, and fractions within 1e-9 are equal.
          content:
            application/json:
              schema:
                type: object
                required: [differences]
                properties:
                  differences:
                    type: array
                    items:
                      type: object
                      required: [path, kept, now]
                      properties:
                        path: {type: string, examples: [/reports/0/count]}
                        kept: {description: Any JSON value. Null if the record lacks the figure.}
                        now: {description: Likewise.}
        "503": {$ref: "#/components/responses/IncompleteOrUnavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/readings:
    post:
      operationId: readQuery
      summary: Say what a query means, without running it.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              oneOf: [{required: [query]}, {required: [atlas]}]
              properties:
                query: {$ref: "#/components/schemas/QueryText"}
                atlas: {type: object, description: An ATLAS cohort definition or concept set.}
      responses:
        "200":
          description: The query in plain words, and its shape.
          content:
            application/json:
              schema:
                type: object
                required: [reading, outline, tagValues]
                properties:
                  reading: {type: string}
                  outline: {$ref: "#/components/schemas/Outline"}
                  tagValues: {$ref: "#/components/schemas/Texts", description: "What is written like a code, but only compared with a tag."}
                  query: {type: string, description: What an ATLAS definition becomes.}
        default: {$ref: "#/components/responses/Error"}
  /v1/definitions:
    post:
      operationId: saveDefinition
      summary: Save a query as the next version of a name, unless the newest has this text.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}]
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              oneOf: [{required: [query]}, {required: [atlas]}]
              properties:
                name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$"}
                query: {$ref: "#/components/schemas/QueryText"}
                atlas: {type: object, description: It is saved as the query that it becomes.}
      responses:
        "200":
          description: Queries can now use it as SAVED "NAME@VERSION".
          content:
            application/json:
              schema:
                type: object
                required: [name, version]
                properties: {name: {type: string}, version: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listDefinitions
      summary: List every version, in order of name and from the newest back.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}]
      parameters:
        - {name: search, in: query, description: "Words that must all be in the name, author or text.", schema: {type: string, maxLength: 200}}
        - {name: brief, in: query, description: Leave out the texts., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The definitions.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Definition"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/definitions/{definition}:
    get:
      operationId: getDefinition
      summary: Read one version. The 404 for a missing or unknown version names the newest.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}]
      parameters: [{name: definition, in: path, required: true, schema: {type: string, examples: [diabetes@2]}}]
      responses:
        "200":
          description: The definition.
          content: {application/json: {schema: {$ref: "#/components/schemas/Definition"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/codes:
    get:
      operationId: searchCodes
      summary: Search codes by name or prefix. The counts are rough.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}]
      parameters:
        - {name: search, in: query, schema: {type: string, maxLength: 200}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 20}}
        - {name: partial, in: query, description: Search even if there are too many codes., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The best matches first.
          content:
            application/json:
              schema:
                type: object
                required: [codes, missingSites, partialSites, vocabularyVersion]
                properties:
                  codes: {$ref: "#/components/schemas/Codes"}
                  nearMisses:
                    type: object
                    description: Only if no code matches. What a respelt or shorter search finds, or the stored codes that are one slip away.
                    required: [search, codes]
                    properties: {search: {type: string}, codes: {$ref: "#/components/schemas/Codes"}}
                  missingSites: {$ref: "#/components/schemas/Texts"}
                  listingSites: {$ref: "#/components/schemas/Texts", description: Those of the missing sites that are still listing their codes. Ask again in a moment.}
                  partialSites: {$ref: "#/components/schemas/Texts"}
                  vocabularyVersion: {type: integer}
                  blurred: {type: boolean, description: Present if the counts have noise.}
                  smallCountsHidden: {type: boolean, description: The same as blurred.}
        default: {$ref: "#/components/responses/Error"}
  /v1/code-names:
    post:
      operationId: nameCodes
      summary: Name codes, and suggest what an unknown one was meant to be.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [codes]
              additionalProperties: false
              properties: {codes: {type: array, maxItems: 1000, items: {type: string}}}
      responses:
        "200":
          description: One entry for each code, in their order.
          content:
            application/json:
              schema:
                type: object
                required: [codes, missingSites, partialSites, vocabularyVersion]
                properties:
                  codes:
                    type: array
                    items:
                      type: object
                      required: [code, name, known]
                      properties:
                        code: {type: string}
                        name: {type: string}
                        known: {type: boolean, description: Whether a search would find it.}
                        suggestion: {type: string}
                        descendants: {type: integer, description: Present if it is not stored itself and UNDER would add codes.}
                  missingSites: {$ref: "#/components/schemas/Texts"}
                  listingSites: {$ref: "#/components/schemas/Texts", description: Those of the missing sites that are still listing their codes. Ask again in a moment.}
                  partialSites: {$ref: "#/components/schemas/Texts"}
                  vocabularyVersion: {type: integer}
                  blurred: {type: boolean, description: Present if the counts have noise.}
                  smallCountsHidden: {type: boolean, description: The same as blurred.}
        default: {$ref: "#/components/responses/Error"}
  /v1/vocabularies:
    get:
      operationId: getNewestVocabulary
      summary: The version of the network's vocabulary.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}, {token: ["write:SITE"]}]
      responses:
        "200":
          description: The version is 0 if there is none.
          content: {application/json: {schema: {type: object, required: [version], properties: {version: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: loadVocabulary
      parameters: [{$ref: "#/components/parameters/RequiredIdempotencyKey"}, {$ref: "#/components/parameters/RequiredTurn"}]
      summary: Replace the vocabulary with a file that `halvern vocabulary` makes.
      tags: [gateway]
      requestBody: {required: true, content: {application/vnd.halvern.vocabulary+gzip: {}}}
      responses:
        "200":
          description: The vocabulary's version and size.
          content:
            application/json:
              schema:
                type: object
                required: [version, codes, links]
                properties: {version: {type: integer}, codes: {type: integer}, links: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/vocabularies/{version}:
    get:
      operationId: getVocabulary
      summary: Fetch a vocabulary's file.
      tags: [gateway]
      security: [{token: [counts]}, {token: [members]}, {token: ["write:SITE"]}]
      parameters: [{name: version, in: path, required: true, schema: {type: integer, minimum: 1}}]
      responses:
        "200": {description: The file., content: {application/vnd.halvern.vocabulary+gzip: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites:
    get:
      operationId: getSites
      summary: Each site's replicas, as this gateway sees them.
      tags: [gateway]
      security: [{token: [status]}]
      responses:
        "200":
          description: The replicas by site.
          content:
            application/json:
              schema:
                type: object
                required: [sites]
                properties:
                  sites:
                    type: object
                    additionalProperties:
                      type: array
                      items:
                        type: object
                        required: [name, standing, roundTripMillis]
                        properties:
                          name: {type: string}
                          standing: {type: string, enum: [good, avoided, silent, down]}
                          roundTripMillis: {type: number}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: describeApi
      summary: This description.
      tags: [gateway]
      security: []
      responses:
        "200": {description: OpenAPI 3.1., content: {application/yaml: {}}}

  /v1/events:
    post:
      operationId: writeEvents
      summary: Save events, all or none. After any outcome but 200 or a 4xx, send them again.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters: [{$ref: "#/components/parameters/WriteKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [events]
              properties:
                events: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/Event"}}
                ownIds:
                  description: Says that your own system chose the ids. Without it, a site that has forgotten unloaded ids gives 409 for a higher revision of an unknown id that looks derived.
                  type: boolean
                  default: false
                correction:
                  description: Makes these events one site's part of a correction that spans sites.
                  type: object
                  required: [id, sites]
                  additionalProperties: false
                  properties:
                    id: {type: string, maxLength: 200}
                    sites: {$ref: "#/components/schemas/Texts"}
      responses:
        "200":
          description: Acknowledged. The events are in every snapshot with at least this version of the site.
          content:
            application/json:
              schema: {type: object, required: [version], properties: {version: {type: integer}}}
        "202":
          description: No acknowledgment. The part waits for those of other sites.
          content:
            application/json:
              schema:
                type: object
                required: [waitingFor]
                properties: {waitingFor: {$ref: "#/components/schemas/Texts"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/loads:
    post:
      operationId: loadEvents
      summary: Save a binary event stream of any size, as `halvern load` sends it.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {$ref: "#/components/parameters/WriteKey"}
        - {name: source, in: query, schema: {type: string}, description: "The source that the events name. They are saved only if it is still at `generation` (else 409)."}
        - {name: generation, in: query, schema: {type: integer}, description: "Required with `source`."}
        - {name: change, in: query, schema: {type: integer}, description: "Random, and the same in every copy of the request. A repeat gets the first outcome."}
        - {name: ownIds, in: query, schema: {type: boolean}, description: "As in `POST /v1/events`."}
      requestBody: {required: true, content: {application/x-halvern-events: {}}}
      responses:
        "200":
          description: Acknowledged. `stored` leaves out repeats and lower revisions.
          content:
            application/json:
              schema:
                type: object
                required: [version, events, stored]
                properties: {version: {type: integer}, events: {type: integer}, stored: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sites/{site}/shared-ids:
    post:
      operationId: askAboutIds
      summary: Whether ten or more of these patient ids, one a line, are known at another site as plain numbers, or only in another letter case. Audited.
      tags: [gateway]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: site, in: path, required: true, schema: {type: string}}
        - {name: newIds, in: query, description: Also asks which withdrawals these patients would escape under this choice of ids., schema: {enum: [network, local]}}
        - {name: renamesAll, in: query, description: Asks that of all the site's patients too., schema: {type: boolean}}
      requestBody: {required: true, content: {text/plain: {}}}
      responses:
        "200":
          description: Yes or no, and never which ids another site has.
          content:
            application/json:
              schema:
                type: object
                required: [plainNumbers, otherLetterCase]
                properties:
                  plainNumbers: {type: boolean}
                  otherLetterCase: {type: boolean}
                  cannotCompare: {type: boolean, description: "Ten or more new ids have letters, and a site has not reported its own since the ledger was rebuilt."}
                  showsHidden: {type: boolean}
                  toHide: {type: array, items: {type: string}, description: Empty unless the token may list members and export the site.}
                  toErase: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources:
    get:
      operationId: listSources
      summary: The names of the sources whose events the site holds, or has yet to erase.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      responses:
        "200":
          description: The names, in order.
          content:
            application/json:
              schema: {type: object, required: [sources], properties: {sources: {type: array, items: {type: string}}, changedIds: {type: array, items: {type: string}, description: "Those that have changed `--ids`."}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}:
    get:
      operationId: describeSource
      summary: A source's generation, which each load or unload of it changes, and its choice of patient ids.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: kept, in: query, schema: {type: string}, description: "Adds what `halvern load` needs: `holdsRows`, `change` and `unkeptTables`, with the value `sites` the last two, and with `rules` `orderVersion`."}
        - {name: steps, in: query, schema: {type: integer}, description: "The `change` of a running load. Adds `steps`."}
        - {name: merged, in: query, schema: {type: string}, description: "Adds `merged`."}
      responses:
        "200":
          description: The generation is 0 if no load has named the source.
          content:
            application/json:
              schema:
                type: object
                required: [generation, ids, siteHasCorrections]
                properties:
                  generation: {type: integer}
                  ids: {enum: [UNSAID, NETWORK, LOCAL]}
                  siteHasCorrections: {type: boolean}
                  merged: {type: array, items: {type: string}, description: Hashes of the FHIR records that the site has as merged away.}
                  steps: {type: integer, description: "The events of that load that this replica has read, plus those that it has stored."}
                  holdsRows: {type: boolean, description: "Whether it was loaded, and not unloaded since."}
                  change: {type: integer, description: "Names the rows that the command kept for its last load; 0 if it kept none."}
                  orderVersion: {type: integer, description: "With kept=rules, the version of the order that the site takes for a data set."}
                  unkeptTables: {type: array, items: {type: string}, description: The tables whose events come from no kept rows.}
                  isShare: {type: boolean, description: Whether its last load was dealt over several sites.}
                  followsLoss: {type: boolean, description: Whether the site has lost writes since it last had this data set.}
                  dealtTo: {type: array, items: {type: string}, description: The sites that its last load was dealt to.}
                  network: {type: array, items: {type: string}, description: The sites of the newest snapshot.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unloadSource
      summary: Retract a source, as `halvern unload` does. It counts only if the source is still at `generation` (else 409).
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: generation, in: query, required: true, schema: {type: integer}}
        - {name: change, in: query, schema: {type: integer}, description: "Random, and the same in every copy of the request. A repeat gets the first outcome."}
        - {name: hold, in: query, schema: {type: string}}
      responses:
        "202":
          description: With `hold`, it waits as a held load does.
          content: {application/json: {schema: {type: object, required: [held], properties: {held: {type: string}}, additionalProperties: true}}}
        "200":
          description: Acknowledged.
          content:
            application/json:
              schema:
                type: object
                required: [version, removed]
                properties: {version: {type: integer}, removed: {type: integer}, remarks: {type: array, items: {type: string}, description: "How many events stay, and who holds them."}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}/corrections:
    get:
      operationId: listSourceCorrections
      summary: Hashes of the data sets' ids that were corrected, which `halvern load` needs to deal rows and join visits.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: insteadOf, in: query, schema: {type: string}}
        - {name: resources, in: query, schema: {type: string}, description: Present for a FHIR export.}
      responses:
        "200":
          description: The names under which the source's events may have been stored, and the hashes in base64.
          content:
            application/json:
              schema:
                type: object
                required: [names, ids]
                properties: {names: {type: array, items: {type: string}}, ids: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}/loads:
    post:
      operationId: loadSource
      summary: Add to a source or replace it, as `halvern load` sends it.  With `hold` the network learns its patients, and its events wait up to five minutes to be adopted.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {$ref: "#/components/parameters/WriteKey"}
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: generation, in: query, required: true, schema: {type: integer}}
        - {name: change, in: query, schema: {type: integer}, description: "Random, and the same in every copy of the request. A repeat gets the first outcome."}
        - {name: hold, in: query, schema: {type: string}, description: "`share` for a share of a dealt load."}
        - {name: ownIds, in: query, schema: {type: boolean}, description: "As in `POST /v1/events`."}
        - {name: finishReload, in: query, schema: {type: string}, description: "In place of a body, says that the source's deltas are all loaded again after an upgrade."}
      requestBody: {required: false, content: {application/x-halvern-load: {}}}
      responses:
        "200":
          description: Acknowledged.
          content:
            application/json:
              schema:
                type: object
                required: [version, events, stored, removed, outranked, comparison, stops]
                properties:
                  version: {type: integer}
                  events: {type: integer}
                  stored: {type: integer}
                  removed: {type: integer}
                  outranked: {type: integer}
                  comparison: {type: array, items: {type: string}}
                  stops: {type: array, items: {type: string}, description: "What `--yes` has overridden."}
        "202":
          description: With `hold`. The other fields of the 200 say what adopting it would do. `held` is empty if it has stops and was not confirmed.
          content: {application/json: {schema: {type: object, required: [held], properties: {held: {type: string}}, additionalProperties: true}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}/loads/{held}:
    post:
      operationId: adoptLoad
      summary: Make a held load count. After `source_changed` (409), send all of it again.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: held, in: path, required: true, schema: {type: string}}
        - {name: generation, in: query, required: true, schema: {type: integer}}
        - {name: change, in: query, schema: {type: integer}, description: "Random, and the same in every copy of the request. A repeat gets the first outcome."}
      responses:
        "200":
          description: Acknowledged.
          content:
            application/json:
              schema:
                type: object
                required: [version, stored, removed]
                properties: {version: {type: integer}, stored: {type: integer}, removed: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: holdLoad
      summary: Hold a load for five more minutes. With `seal`, corrections of the rows that it removes get 503 until it is adopted, dropped or held without `seal`. After `source_changed` (409), send all of it again.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: held, in: path, required: true, schema: {type: string}}
        - {name: step, in: query, required: true, schema: {type: integer}, description: Higher than in any earlier such request for this load.}
        - {name: seal, in: query, schema: {type: string}}
      responses:
        "200":
          description: With `seal`, the stops for rows that it removes and that were corrected since it was sent.
          content: {application/json: {schema: {type: object, required: [stops], properties: {stops: {type: array, items: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: dropLoad
      summary: Drop a held load, and erase the patients that only it had.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: held, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Dropped.
          content: {application/json: {schema: {type: object, required: [dropped], properties: {dropped: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/{name}/loads/{held}/pledge:
    post:
      operationId: pledgeLoad
      summary: Have a held load count as soon as each of the sites has pledged one to this deal, as `halvern load --deal` does. If that takes over 20 s, or one is dropped, none counts. Adopting it then only tells the outcome.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: held, in: path, required: true, schema: {type: string}}
        - {name: deal, in: query, required: true, schema: {type: integer}, description: "Random, and the same at every site."}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [sites], properties: {sites: {type: array, items: {type: string}}}}}}
      responses:
        "200":
          description: The ledger has the pledge.
          content: {application/json: {schema: {type: object, required: [pledged], properties: {pledged: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/corrections/{id}:
    delete:
      operationId: withdrawCorrection
      summary: Withdraw a correction for good, unless it has taken effect (409).
      tags: [site]
      security: [{token: ["write:SITE"]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Withdrawn.
          content:
            application/json:
              schema: {type: object, required: [withdrawn], properties: {withdrawn: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/export:
    get:
      operationId: exportEvents
      summary: The site's live events at a snapshot.
      tags: [site]
      security: [{token: ["export:SITE"]}]
      parameters:
        - {name: snapshot, in: query, schema: {$ref: "#/components/schemas/SnapshotId"}}
        - name: node
          in: query
          description: In place of a snapshot, whatever this replica holds, even if its contents differ. Any other answers 503.
          schema: {type: string}
      responses:
        "200":
          description: An event file, or the binary stream if Accept asks for it.
          headers:
            Halvern-Snapshot: {schema: {type: string}}
            Halvern-Version: {schema: {type: integer}}
            Halvern-Recovering:
              description: Present if the site was restored, and may lack loads that have yet to be repeated.
              schema: {type: string}
            Halvern-Unsettled-Count:
              description: With no ledger, how many cross-site corrections are left out because the site cannot settle them.
              schema: {type: integer}
            Halvern-Unsettled:
              description: Their ids, oldest first, form-encoded and joined by commas, up to 6,000 characters.
              schema: {type: string}
          content: {text/csv: {}, application/x-halvern-events: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: backUp
      summary: A backup of the site.
      tags: [site]
      security: [{token: ["export:SITE"]}]
      responses:
        "200": {description: A file for `halvern restore`., content: {application/zip: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: listAudit
      summary: The audit trail, newest first. A replica gives its site's part; the ledger gives admins all.
      tags: [site, ledger]
      security: [{token: ["audit:SITE"]}, {token: ["export:SITE"]}]
      parameters:
        - {name: before, in: query, description: An earlier page's nextBefore., schema: {type: integer, minimum: 1}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: who, in: query, schema: {type: string}}
        - {name: act, in: query, description: "An act, or an option of a query such as members or export.", schema: {type: string}}
        - {name: since, in: query, description: "Passes over entries before this UTC date. Times are not in order, so read every page.", schema: {type: string, format: date}}
        - {name: site, in: query, description: On the ledger only., schema: {type: string}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  nextBefore: {type: integer}
                  archivedThrough: {type: integer, description: The entries up to this number were archived.}
                  entries:
                    type: array
                    items:
                      type: object
                      required: [number, time, who, node, act, subject, options]
                      properties:
                        number: {type: integer}
                        time: {type: string, format: date-time}
                        who: {type: string}
                        node: {type: string}
                        act: {type: string}
                        subject: {type: string}
                        shortened: {type: boolean}
                        snapshot: {type: string}
                        options: {$ref: "#/components/schemas/Texts"}
                        sites: {type: array, items: {type: string}, description: Those that a query chose. Only the ledger gives them.}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit/{number}:
    get:
      operationId: getAuditSubject
      summary: One entry's whole subject, such as a query's text.
      tags: [site, ledger]
      security: [{token: ["audit:SITE"]}, {token: ["export:SITE"]}]
      parameters: [{name: number, in: path, required: true, schema: {type: integer, minimum: 1}}]
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/turns:
    post:
      operationId: takeTurn
      summary: Take a turn for one act, just before sending it.
      tags: [gateway, ledger]
      responses:
        "200":
          description: The value for the act's header Halvern-Turn.
          content:
            application/json:
              schema: {type: object, required: [turn], properties: {turn: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/ledger:
    get:
      operationId: getLedger
      summary: The newest snapshot, the pins and each site's standing.
      tags: [ledger]
      responses:
        "200":
          description: The overview.
          content:
            application/json:
              schema:
                type: object
                required: [newestSnapshot, retainedSnapshots, patients, pins, sites]
                properties:
                  newestSnapshot: {type: string}
                  retainedSnapshots: {type: integer}
                  patients: {type: integer, description: A patient counts once for each site.}
                  epoch: {type: integer, description: How often the ledger was rebuilt.}
                  missingSites:
                    type: object
                    description: The sites that the ledger counts as missing, and why.
                    additionalProperties: {enum: [unconfirmed, forgotten, unheard, restored, recovering, linking]}
                  pins:
                    type: array
                    items: {type: object, properties: {snapshot: {type: string}, note: {type: string}, sites: {type: array, items: {type: string}}}}
                  recorded:
                    type: array
                    description: The snapshots that records hold.
                    items: {type: object, properties: {snapshot: {type: string}, records: {type: integer}, sites: {type: array, items: {type: string}}}}
                  sites: {type: array, items: {$ref: "#/components/schemas/Standing"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/backup:
    get:
      operationId: backUpLedger
      summary: A backup of the ledger.
      tags: [ledger]
      responses:
        "200": {description: A file for `halvern rebuild-ledger --backup`., content: {application/zip: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/rebuild/allow:
    post:
      operationId: allowRebuild
      parameters:
        - {name: ticket, in: query, schema: {type: string}, description: "The `rebuildTicket` in this node's status. It works once, so a late copy of the request gets 409."}
      summary: Let this ledger node form the ledger from whatever is left, for two minutes. Send it to each.
      tags: [ledger]
      responses:
        "200":
          description: Allowed.
          content: {application/json: {schema: {type: object, properties: {allowed: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/rebuild/turns:
    post:
      operationId: takeRebuildTurn
      summary: Take the turn for a rebuild, once that is allowed. Only the leader gives it.
      tags: [ledger]
      responses:
        "200":
          description: The value for `Halvern-Turn`.
          content: {application/json: {schema: {type: object, required: [turn], properties: {turn: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/rebuild:
    post:
      operationId: rebuildLedger
      parameters: [{$ref: "#/components/parameters/RequiredIdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Start a new epoch, in which every site reports again and every issued token is void. Only the leader takes it.
      tags: [ledger]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [voidTokens]
              properties:
                voidTokens: {const: true}
                afterEpoch: {type: integer, description: "The last rebuild's epoch, in case no running node remembers it."}
                lostSecret: {type: boolean, description: "Takes the sites' lists of withdrawals unchecked."}
      responses:
        "200":
          description: The new epoch, and whether too few sites have kept running to show that no withdrawal is lost.
          content: {application/json: {schema: {type: object, properties: {epoch: {type: integer}, mayLoseWithdrawals: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/stop-waiting:
    post:
      operationId: stopWaiting
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Let a restarted or rebuilt ledger go on without silent nodes. It needs a turn.
      tags: [ledger]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [loseWithdrawals]
              properties:
                loseWithdrawals: {const: true, description: "Gives up the withdrawals and revocations that only those nodes know of."}
      responses:
        "200":
          description: The sites that stay missing, and why.
          content: {application/json: {schema: {type: object, properties: {missingSites: {type: object, additionalProperties: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites/{site}:
    parameters: [{$ref: "#/components/parameters/Site"}]
    put:
      operationId: addSite
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Add a site whose replicas are in the configuration.
      tags: [ledger]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites/{site}/retire:
    parameters: [{$ref: "#/components/parameters/Site"}]
    post:
      operationId: retireSite
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Take a site out for good.
      tags: [ledger]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                loseWithdrawals: {type: boolean, description: "Needed while a restarted ledger waits for sites. Gives up the withdrawals and revocations that only this one knew of."}
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites/{site}/accept-loss:
    parameters: [{$ref: "#/components/parameters/Site"}]
    post:
      operationId: acceptLoss
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Give up the writes that a site restored from an older backup has lost.
      tags: [ledger]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                loseWithdrawals: {type: boolean, description: "Needed while a restarted or rebuilt ledger is unsure who has withdrawn. Gives up what only this site knew of that."}
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/sites/{site}/finish-recovery:
    parameters: [{$ref: "#/components/parameters/Site"}]
    post:
      operationId: finishRecovery
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Say that a recovering site's lost loads have been repeated, so that it answers and erases again. It needs a turn.
      tags: [ledger]
      responses:
        "200": {$ref: "#/components/responses/Standing"}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/pins/{snapshot}:
    parameters: [{name: snapshot, in: path, required: true, schema: {type: string}}]
    put:
      operationId: pinSnapshot
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Keep a snapshot past its 7 days.
      tags: [ledger]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: false, properties: {note: {type: string}}}}}
      responses:
        "200":
          description: Pinned.
          content:
            application/json:
              schema: {type: object, required: [pinned], properties: {pinned: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseSnapshot
      parameters: [{$ref: "#/components/parameters/RequiredIdempotencyKey"}, {$ref: "#/components/parameters/RequiredTurn"}]
      summary: Undo a pin.
      tags: [ledger]
      responses:
        "200":
          description: Released.
          content:
            application/json:
              schema: {type: object, required: [released], properties: {released: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/expire:
    post:
      operationId: expireSnapshots
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Expire old snapshots now.
      tags: [ledger]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                olderThanSeconds: {type: integer, minimum: 0}
                force: {type: boolean, description: Needed for fewer than 7 days.}
      responses:
        "200":
          description: How many expired.
          content:
            application/json:
              schema: {type: object, required: [expired], properties: {expired: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/withdrawals:
    post:
      operationId: withdrawPatients
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Hide patients on every snapshot, erase them, or show them again. Most sites must be up.
      tags: [ledger]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [patients]
              properties:
                patients: {type: array, minItems: 1, maxItems: 100000, items: {type: string}}
                erase: {type: boolean, description: Also has every site remove their events. It cannot be undone.}
                undo: {type: boolean, description: Gets 409 if one of the patients was erased.}
                otherPerson: {type: boolean, description: "With `undo`: they are not the withdrawn patients who are linked with them by a change of ids, or by a merge that no site vouches for."}
      responses:
        "200":
          description: Every later answer follows it. If `unknownLinks` or `mayBeTheirs` is not empty, other ids of these patients may still show. With `erase`, ask with GET until `complete` is true.
          content: {application/json: {schema: {$ref: "#/components/schemas/Withdrawals"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: showWithdrawals
      summary: How many patients have withdrawn, and how far their erasure has got.
      tags: [ledger]
      responses:
        "200":
          description: The counts and the progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/Withdrawals"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/withdrawals:
    get:
      operationId: hashedWithdrawals
      summary: The withdrawn patients as hashes, for `verify`.
      tags: [gateway]
      security: [{token: [members, "export:SITE"]}]
      responses:
        "200": {description: 32 bytes for each patient and for the latest act., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures:
    get:
      operationId: hashedErasures
      summary: The erased patients as hashes, for `load`.
      tags: [site]
      security: [{token: ["write:SITE"]}]
      responses:
        "200": {description: 32 bytes for each patient., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/audit/oldest:
    get:
      operationId: oldestAuditEntries
      summary: The oldest entries, whole, for an archive. It stops after about 128 MiB.
      tags: [ledger]
      parameters:
        - {name: before, in: query, required: true, schema: {type: string, format: date}}
      responses:
        "200":
          description: An entry a line, oldest first.
          content: {application/jsonl: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/audit/archives:
    get:
      operationId: listAuditArchives
      summary: The hashes of all that was archived.
      tags: [ledger]
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [archives]
                properties:
                  archives: {type: array, items: {$ref: "#/components/schemas/AuditArchive"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/audit/archives/{last}:
    put:
      operationId: archiveAuditEntries
      summary: Remove the oldest entries up to this number, if that is their hash.
      tags: [ledger]
      parameters:
        - {name: last, in: path, required: true, schema: {type: integer, minimum: 1}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [sha256]
              properties:
                sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
      responses:
        "200":
          description: Removed.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditArchive"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/tokens:
    get:
      operationId: listTokens
      summary: The issued tokens.
      tags: [ledger]
      responses:
        "200":
          description: Their terms, without the tokens themselves.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/admin/tokens/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string, maxLength: 100}}]
    put:
      operationId: createToken
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/RequiredTurn"}]
      summary: Issue a token. Its maker sends the hash, never the token.
      tags: [ledger]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [hash, roles, expires]
              properties:
                hash: {type: string, pattern: "^[0-9a-f]{64}$", description: The token's SHA-256.}
                roles: {$ref: "#/components/schemas/Roles"}
                expires: {type: string, format: date-time}
                requestsPerMinute: {type: integer, minimum: 1}
                queriesPerDay: {type: integer, minimum: 1, default: 500, description: Only where counts are blurred.}
      responses:
        "200":
          description: Issued.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeToken
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}, {$ref: "#/components/parameters/Turn"}]
      summary: Revoke a token. The answer comes once no node accepts it.
      tags: [ledger]
      responses:
        "200":
          description: Revoked.
          content:
            application/json:
              schema: {type: object, required: [revoked], properties: {revoked: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /health:
    get:
      operationId: getHealth
      summary: 200 while the process runs.
      tags: [gateway, site, ledger]
      security: []
      parameters:
        - {$ref: "#/components/parameters/ProgressKey"}
      responses:
        "200":
          description: The process runs. With a key, the headers say how far that request has got.
          headers:
            Halvern-Working: {description: Whether this node has a request with that key., schema: {type: boolean}}
            Halvern-Place: {description: "The query's place in the queue. For a counts token it counts only other tokens' earlier queries.", schema: {type: integer, minimum: 1}}
            Halvern-Percent-Done: {description: A rough guess at how much of a running query is done. A counts token gets none., schema: {type: integer, minimum: 1, maximum: 100}}
          content: {text/plain: {}}
  /ready:
    get:
      operationId: getReadiness
      summary: 200 while the node can serve.
      tags: [gateway, site, ledger]
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        "503": {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics.
      tags: [gateway, site, ledger]
      security: [{token: [status]}]
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
  /v1/replicas/{name}/status:
    get:
      operationId: getReplicaStatus
      summary: A replica's state, for a client that cannot reach that replica. It gives 503 if this node cannot either.
      tags: [gateway, ledger]
      security: [{token: [status]}]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: What the replica's own `/v1/status` gives.
          content: {application/json: {schema: {type: object, additionalProperties: true}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The node's state.
      tags: [gateway, site, ledger]
      security: [{token: [status]}]
      responses:
        "200":
          description: These fields, and more by role.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: true
                required: [name, cluster, role, release, pid, state, leader, problems, cpuMillis]
                properties:
                  name: {type: string}
                  cluster: {type: string}
                  role: {type: string, enum: [gateway, site, ledger]}
                  site: {type: string}
                  pid: {type: integer}
                  state: {type: string}
                  leader: {type: boolean}
                  problems: {$ref: "#/components/schemas/Texts"}
                  ready: {type: boolean, description: As `/ready` says.}
                  causes:
                    description: For each of the problems in turn, its cause and what it stops.
                    type: array
                    items:
                      type: object
                      required: [cause, effect]
                      properties:
                        cause: {type: string}
                        effect: {enum: [none, stops_node, stops_writes, stops_queries]}
                  cpuMillis: {type: integer}
                  release: {type: string, description: Of the running process.}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in:
    get:
      operationId: getSignIn
      summary: Whether the network has single sign-on.
      tags: [gateway]
      security: []
      responses:
        "200":
          description: Whether it has.
          content:
            application/json:
              schema:
                type: object
                required: [offered]
                properties:
                  offered: {type: boolean}
                  signOutUrl: {type: string, description: "Where a browser ends its session at the issuer, if the issuer has named such a place."}
    post:
      operationId: beginSignIn
      summary: Begins the code flow with PKCE. The workbench calls this.
      tags: [gateway]
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [redirectUri]
              properties:
                redirectUri: {type: string}
                askAgain: {type: boolean, description: Has the issuer ask who is there even if it remembers.}
      responses:
        "200":
          description: Where to send the browser, and what to keep until it is back.
          content:
            application/json:
              schema:
                type: object
                required: [url, state, verifier]
                properties:
                  url: {type: string}
                  state: {type: string}
                  verifier: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in/tokens:
    post:
      operationId: redeemSignIn
      summary: Gets an access token from the issuer, for a code or a refresh token.
      tags: [gateway]
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                code: {type: string}
                verifier: {type: string}
                redirectUri: {type: string}
                refreshToken: {type: string}
      responses:
        "200":
          description: A token to send as the bearer.
          content:
            application/json:
              schema:
                type: object
                required: [accessToken, expiresInMs]
                properties:
                  accessToken: {type: string}
                  expiresInMs: {type: integer}
                  refreshToken: {type: string}
                  shownName: {type: string}
                  signOutUrl: {type: string, description: Where a browser ends the issuer's own session.}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in/endings:
    post:
      operationId: lastSignOut
      summary: Signs a session of the workbench out, or lets its pages learn of that.
      tags: [gateway]
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accessToken]
              properties:
                accessToken: {type: string, description: "Any token. An issuer's may have expired, or be an ID token of the workbench."}
                end: {type: boolean, default: false, description: "Saves a sign-out. Once it is answered, no gateway accepts the earlier access tokens of that session."}
      responses:
        "200":
          description: The numbers of the session's last sign-out and of the network's newest, as text that is empty for none.
          content:
            application/json:
              schema: {type: object, required: [last], properties: {last: {type: string}, newest: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/token:
    get:
      operationId: getToken
      summary: The name and roles of the token that asks.
      tags: [gateway, site, ledger]
      security: [{token: []}]
      responses:
        "200":
          description: The holder.
          content:
            application/json:
              schema:
                type: object
                required: [name, roles]
                properties:
                  name: {type: string}
                  roles: {$ref: "#/components/schemas/Roles"}
                  expires: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    LoadWait:
      name: Halvern-Load-Wait-Ms
      in: header
      description: >-
        How long the query may wait for a busy network, without waiting for a missing site. Within that time it is
        not refused for load, unless over 2,000 queries wait at its gateway, or over 500 of its token's.
      schema: {type: integer, minimum: 0, maximum: 3600000, default: 0}
    ProgressKey:
      name: Idempotency-Key
      in: header
      description: A new random value for each query. GET /health with the same value tells of that query's progress.
      schema: {type: string}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: New for each request, and the same for its retries, which then get the first result and change nothing.
      schema: {type: string}
    WriteKey:
      name: Idempotency-Key
      in: header
      description: New for each request, and the same for its retries. Once one of them has got 409, all do for a day. Without it, requests with the same content count as one.
      schema: {type: string}
    RequiredIdempotencyKey:
      name: Idempotency-Key
      in: header
      required: true
      description: New for each request, and the same for its retries, so that a late copy cannot undo a later act.
      schema: {type: string, minLength: 1}
    Turn:
      name: Halvern-Turn
      in: header
      description: >-
        From POST /v1/admin/turns, and the same for every retry. An undo and a forced expiry need it.
        Without it, any other act counts from when it arrives.
      schema: {type: string, minLength: 1}
    RequiredTurn:
      name: Halvern-Turn
      in: header
      required: true
      description: From POST /v1/admin/turns, and the same for every retry. An act that would overrule a later one gets 409.
      schema: {type: string, minLength: 1}
    Site: {name: site, in: path, required: true, schema: {type: string}}
  responses:
    Error:
      description: >-
        400 bad input, 401 and 403 token, 404 unknown and 410 expired snapshot, 409 conflict,
        413 too large, 503 overloaded or no snapshot to be had.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    IncompleteOrUnavailable:
      description: Sites are missing from the answer, or else the gateway could not run the query.
      content:
        application/json:
          schema:
            oneOf: [{$ref: "#/components/schemas/Incomplete"}, {$ref: "#/components/schemas/Error"}]
    Text:
      description: Plain text.
      content: {text/plain: {}}
    Standing:
      description: The site's standing afterwards.
      content: {application/json: {schema: {$ref: "#/components/schemas/Standing"}}}
  schemas:
    Withdrawals:
      type: object
      required: [withdrawn, erased]
      properties:
        patients: {type: integer, description: The distinct pseudonyms of this request.}
        merged: {type: integer, description: "The records, linked with theirs, that it has hidden or shown too."}
        linked: {type: array, items: {type: string}, description: "The names of those records, as far as some site has them."}
        unknownLinks: {type: array, items: {type: string}, description: "Sites whose merges or changes of ids are unknown, so that a linked record may have been missed."}
        mayBeTheirs: {type: array, items: {type: string}, description: Visible names that may be these patients' under other ids.}
        mayBeOthers: {type: array, items: {type: string}, description: "Those of the linked names that only a retired site's merge has hidden, which may be outdated."}
        unasked: {type: array, items: {type: string}, description: "Sites that could not tell of their links, so that the ledger's copy counted."}
        unknown: {type: array, items: {type: string}, description: The request's pseudonyms that no site is known to have.}
        stillHidden: {type: array, items: {type: string}, description: Those that a linked record's own withdrawal keeps hidden after an undo.}
        withdrawn: {type: integer, description: "All pseudonyms that are hidden now, the erased too."}
        erased: {type: integer}
        complete: {type: boolean, description: Whether the erased have left every node's files.}
        erasing: {type: array, items: {type: string}, description: Sites and ledger nodes that are still at work.}
        missing: {type: array, items: {type: string}, description: "Sites and ledger nodes that cannot say, and sites that are recovering."}
        recovering: {type: array, items: {type: string}, description: Restored sites that erase nothing until their recovery is finished.}
    Texts: {type: array, items: {type: string}}
    Cells:
      type: array
      items:
        type: object
        required: [label, count]
        properties:
          label: {type: string}
          count: {$ref: "#/components/schemas/Count"}
    Definition:
      type: object
      required: [name, version, who, time]
      properties:
        name: {type: string}
        version: {type: integer}
        query: {$ref: "#/components/schemas/QueryText", description: Absent from a brief list.}
        who: {type: string, description: The name of the token that saved it.}
        whoName: {type: string, description: "What the issuer called its author, if they had signed in."}
        time: {type: string, format: date-time}
    QueryText:
      type: string
      examples: ['"RXNORM:83367" THEN WITHIN 90 DAYS "LOINC:1742-6" > 120']
    SnapshotId: {type: string, description: An earlier answer's snapshot; the newest if absent.}
    Timeout: {type: integer, minimum: 1, maximum: 3600000, default: 9000, description: The answer starts within this time plus any wait.}
    Wait:
      type: integer
      minimum: 0
      maximum: 3600000
      default: 0
      description: How long to wait for a busy network, as with Halvern-Load-Wait-Ms, and also for missing sites, to finish on the same snapshot.
    Explain:
      type: object
      required: [strategy, rounds]
      properties:
        strategy:
          type: array
          items:
            type: object
            description: For people, one for each pattern. The wording may change.
            properties: {pattern: {type: string}, steps: {type: string}}
        rounds:
          type: array
          items:
            type: object
            properties:
              millis: {type: number}
              patients: {type: integer}
              requestBytes: {type: integer}
              summaryBytes: {type: integer}
              instantsRevealed: {type: integer}
              coarseTimesRevealed: {type: integer}
    Codes:
      type: array
      items:
        type: object
        required: [code, name, units, patients, events, descendants]
        properties:
          code: {type: string}
          name: {type: string}
          units: {$ref: "#/components/schemas/Texts"}
          patients: {$ref: "#/components/schemas/Count"}
          events: {$ref: "#/components/schemas/Count"}
          descendants: {type: integer}
          mapped: {type: integer, description: How many other codes map to it. Absent if none does.}
    Count:
      type: [integer, string]
      description: For a token without the role members, it is blurred, and may be "at most 22" or "withheld".
    ChosenSites:
      type: array
      minItems: 1
      items: {type: string}
      description: Timelines are built from these sites' events alone. Needs the role sites.
    Roles:
      type: array
      items: {type: string, pattern: "^(counts|members|sites|keep|status|admin|(write|export|audit|recruit):.+)$"}
    Error:
      type: object
      required: [error, code, retry]
      properties:
        error: {type: string, description: For people. Its wording may change.}
        code: {type: string, description: "For programs, such as `too_costly`. Codes may be added."}
        retry: {enum: [here, elsewhere, never]}
        retryAfterMs: {type: integer, minimum: 1, description: About when an overloaded gateway could start this query.}
        line: {type: integer, minimum: 1, description: Of an error in a query.}
        column: {type: integer, minimum: 1}
    Complete:
      type: object
      required: [status, count, unmatchedCodes, unmatchedTags, notes, reading, snapshot, stats]
      properties:
        status: {const: complete}
        count: {$ref: "#/components/schemas/Count"}
        unmatchedCodes: {$ref: "#/components/schemas/Texts"}
        unmatchedTags: {$ref: "#/components/schemas/Texts", description: "Tags that no event of their codes has. The first 128 are checked."}
        reports: {type: array, items: {$ref: "#/components/schemas/Report"}, description: "If the query has any, in its order."}
        record:
          type: object
          description: With keep.
          required: [id, keptUntil]
          properties: {id: {type: string}, keptUntil: {type: string, format: date-time}}
        left: {$ref: "#/components/schemas/Count", description: "With newSince, those who were members then and are none now."}
        coverage:
          type: array
          description: For each code as written and each site, its patients and its first and last steady month.
          items:
            type: object
            required: [code, site, patients, from, to]
            properties:
              code: {type: string}
              site: {type: string}
              patients: {$ref: "#/components/schemas/Count"}
              from: {type: [string, "null"], examples: ["2024-06"]}
              to: {type: [string, "null"]}
        bySite:
          type: array
          description: For each site, the members who have any event there.
          items:
            type: object
            required: [site, count]
            properties: {site: {type: string}, count: {$ref: "#/components/schemas/Count"}}
        breakdown:
          type: object
          required: [sex, age, year]
          properties:
            sex: {$ref: "#/components/schemas/Cells"}
            age: {$ref: "#/components/schemas/Cells"}
            year: {$ref: "#/components/schemas/Cells"}
            periods: {type: integer}
            openPeriods: {type: integer}
            personYears: {type: number}
        attrition:
          type: array
          items:
            type: object
            required: [after, count]
            properties:
              after: {type: string}
              count: {$ref: "#/components/schemas/Count"}
              without: {$ref: "#/components/schemas/Count", description: "With impact, of a guard or an AND: the whole query's count without it."}
        blurred: {type: boolean, description: Present if the counts have noise.}
        smallCountsHidden: {type: boolean, description: The same as blurred.}
        notes: {$ref: "#/components/schemas/Texts"}
        reading: {type: string}
        sites: {$ref: "#/components/schemas/ChosenSites"}
        newSince: {type: string, description: As in the request.}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        stats: {$ref: "#/components/schemas/Stats"}
        explain: {$ref: "#/components/schemas/Explain"}
        members: {$ref: "#/components/schemas/Texts"}
        index:
          type: object
          description: Each member's index instant.
          additionalProperties: {type: string, format: date-time}
    Incomplete:
      type: object
      description: The exact count is from certainCount to maxCount. That and undeterminedCount are absent if a missing site may know anyone, as after a restart or a rebuild of the ledger.
      required: [status, missingSites, canBeFinished, certainCount, reachableCount, notes, reading, snapshot, stats]
      properties:
        status: {const: incomplete}
        missingSites: {$ref: "#/components/schemas/Texts"}
        canBeFinished: {type: boolean, description: "True if the query should be asked again on this snapshot once the missing sites are back, and false if it needs a new one."}
        lostSites: {$ref: "#/components/schemas/Texts", description: "Present if some of the missing sites were retired, or have lost their version, so that the answer can never be finished."}
        pausedSites: {type: object, additionalProperties: {type: string}, description: "Present if hospitals have paused some of the missing sites. It gives each one's reason, which the notes repeat."}
        withheldSites: {$ref: "#/components/schemas/Texts", description: "Present if the other sites were not asked, since a missing one may be the last to know of a withdrawal. Then reachableCount is over no site."}
        certainCount: {$ref: "#/components/schemas/Count"}
        undeterminedCount: {$ref: "#/components/schemas/Count"}
        maxCount: {$ref: "#/components/schemas/Count"}
        reachableCount: {$ref: "#/components/schemas/Count", description: By the events of the sites that answered. It is not the cohort.}
        blurred: {type: boolean, description: Present if the counts have noise.}
        smallCountsHidden: {type: boolean, description: The same as blurred.}
        notes: {$ref: "#/components/schemas/Texts"}
        reading: {type: string}
        sites: {$ref: "#/components/schemas/ChosenSites"}
        newSince: {type: string, description: As in the request.}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        stats: {$ref: "#/components/schemas/Stats"}
        explain: {$ref: "#/components/schemas/Explain"}
        certainMembers: {$ref: "#/components/schemas/Texts", description: Only to an admin.}
    Report:
      type: object
      description: >-
        A guard gives count. TIME TO gives people and events and, unless counts are blurred, personYears and curve.
        RATE OF gives people, events and personDays. Bins give bins, missing and unclear, and SITE OF sites and missing.
      required: [name]
      properties:
        name: {type: string}
        count: {$ref: "#/components/schemas/Count"}
        people: {$ref: "#/components/schemas/Count"}
        events: {$ref: "#/components/schemas/Count"}
        personYears: {type: number}
        personDays: {type: integer}
        curve: {$ref: "#/components/schemas/Curve"}
        by: {$ref: "#/components/schemas/Texts", description: The names of its factors.}
        strata:
          type: array
          description: Those that have people, in order. Blurred counts leave out those of few.
          items:
            type: object
            required: [labels, people]
            properties:
              labels: {$ref: "#/components/schemas/Texts", description: One for each factor.}
              people: {type: integer}
              count: {$ref: "#/components/schemas/Count"}
              events: {$ref: "#/components/schemas/Count"}
              personYears: {type: number}
              personDays: {type: integer}
              curve: {$ref: "#/components/schemas/Curve"}
        bins:
          type: array
          description: Upward. Each holds its lower edge, and the first and the last are open.
          items:
            type: object
            required: [from, to, count]
            properties:
              from: {type: [number, "null"]}
              to: {type: [number, "null"]}
              count: {$ref: "#/components/schemas/Count"}
        sites:
          type: array
          description: Every site that was asked. Each member is at one of them, or is missing.
          items:
            type: object
            required: [site, count]
            properties:
              site: {type: string}
              count: {$ref: "#/components/schemas/Count"}
        missing: {$ref: "#/components/schemas/Count", description: "Members with nothing to pick, or of unknown age."}
        unclear: {$ref: "#/components/schemas/Count", description: Members whose value is a bound that reaches into several bins.}
    Curve:
      type: array
      description: Each day on which someone's follow-up ends.
      items:
        type: object
        required: [day, atRisk, events, censored, survival, lower, upper]
        properties:
          day: {type: integer}
          atRisk: {type: integer}
          events: {type: integer}
          censored: {type: integer}
          survival: {type: number, description: Kaplan and Meier's estimate after that day.}
          lower: {type: [number, "null"], description: "With upper, its 95% band. Both are null where survival is 0."}
          upper: {type: [number, "null"]}
    Snapshot:
      type: object
      required: [id, keptUntil, versions, vocabularyVersion]
      properties:
        id: {type: string}
        keptUntil: {type: [string, "null"], format: date-time, description: "Before this, only an admin or the drop of a record removes it. Null while an admin has pinned it."}
        date: {type: string, format: date, description: The UTC day on which it was made. Releases up to 0.3.0 gave none.}
        versions: {type: object, additionalProperties: {type: integer}}
        vocabularyVersion: {type: integer, description: 0 if no vocabulary is loaded.}
        rules: {type: integer, description: "The version of the query rules: 0 if release 0.1.0 made the snapshot, 1 if 0.2.0 did, and 2 since."}
    Stats:
      type: object
      description: Where counts are blurred, only the times are given.
      required: [millis, queuedMillis, snapshotMillis]
      additionalProperties: {type: number}
      properties:
        millis: {type: integer}
        queuedMillis: {type: integer}
        snapshotMillis: {type: integer}
        rounds: {type: integer}
        summaryBytes: {type: integer}
        requestBytes: {type: integer}
        coarseTimesRevealed: {type: integer}
        instantsRevealed: {type: integer}
        shares: {type: integer}
    Outline:
      description: A query's shape, with labels that abbreviate. Only the reading states every boundary.
      oneOf:
        - type: object
          required: [kind, pick, label]
          properties:
            kind: {const: Step}
            pick: {type: string, enum: [any, first, last]}
            label: {type: string}
        - type: object
          required: [kind, step, conditions]
          properties:
            kind: {const: Guarded}
            step: {$ref: "#/components/schemas/Outline"}
            conditions:
              type: array
              items:
                type: object
                required: [side, forbids, label, window]
                properties:
                  side: {type: string, enum: [before, after, around, since_last_step, at, during]}
                  forbids: {type: boolean}
                  label: {type: string}
                  window: {type: string}
        - type: object
          required: [kind, parts, gaps]
          properties:
            kind: {const: Sequence}
            parts: {$ref: "#/components/schemas/Outlines"}
            gaps: {$ref: "#/components/schemas/Texts"}
        - type: object
          required: [kind, pattern, limit]
          properties:
            kind: {const: Spanned}
            pattern: {$ref: "#/components/schemas/Outline"}
            limit: {type: string}
        - type: object
          required: [kind, pick, step, label]
          properties:
            kind: {const: Picked}
            pick: {type: string, enum: [first, last]}
            step: {$ref: "#/components/schemas/Outline"}
            label: {type: string}
        - type: object
          required: [kind, entries, exits, joined]
          properties:
            kind: {const: Periods}
            entries: {$ref: "#/components/schemas/Outline"}
            exits: {$ref: "#/components/schemas/Texts"}
            joined: {type: string}
        - type: object
          required: [kind, branches]
          properties:
            kind: {const: AnyOf}
            branches: {$ref: "#/components/schemas/Outlines"}
        - type: object
          required: [kind, included, excluded]
          properties:
            kind: {const: AllOf}
            included: {$ref: "#/components/schemas/Outlines"}
            excluded: {$ref: "#/components/schemas/Outlines"}
    Outlines: {type: array, items: {$ref: "#/components/schemas/Outline"}}
    Event:
      type: object
      description: It needs patient, code and time; a retraction needs only id and revision.
      additionalProperties: false
      properties:
        id: {type: string, maxLength: 256, description: Derived from the content if absent.}
        revision: {type: integer, minimum: 1, default: 1}
        deleted: {type: boolean, default: false}
        patient: {type: string, maxLength: 256}
        code: {type: string, maxLength: 256}
        time: {type: string, description: An ISO 8601 date or time; UTC if it has no offset. Its date as written is kept as its local date.}
        value: {type: [number, string, "null"], description: 'A number, a bound such as "<5" or ">=60", or a range such as "20..50".'}
        unit: {type: [string, "null"], maxLength: 256}
        end: {type: [string, "null"], description: 'A date or time that is not before `time`, or "open".'}
        tags: {type: [object, "null"], maxProperties: 33, properties: {as_exported: {type: string}}, additionalProperties: {type: string, maxLength: 256}, description: "At most 32, besides the `as_exported` of an export."}
        visit_key: {type: [string, "null"], maxLength: 256, description: The same for a patient's events of one visit.}
        row_codes: {type: [string, "null"], description: 'If several events name one happening, all their codes, with ";" between them.'}
    Standing:
      type: object
      required: [site, version, patients, joining, retired]
      properties:
        site: {type: string}
        version: {type: integer}
        position: {type: integer}
        oldestReadablePosition: {type: integer}
        patients: {type: integer}
        lossesAccepted: {type: integer}
        joining: {type: boolean}
        recovering: {type: boolean, description: "It takes writes, but is missing from answers until finish-recovery."}
        linking: {type: boolean, description: "After finish-recovery: it is missing until the withdrawals are carried over its links."}
        retired: {type: boolean}
        waitingParts: {type: integer}
        waitingCorrections: {$ref: "#/components/schemas/Texts", description: The ids of the oldest 100.}
        unloggedAt: {$ref: "#/components/schemas/Texts", description: "After retiring: the sites that have yet to log a correction with this one, or one of leavesWith. Keep it in cluster.yaml, and ask again, until there is none."}
        leavesWith: {$ref: "#/components/schemas/Texts", description: "After retiring: other retired sites that may have missed a revocation. Take them out of cluster.yaml with this one."}
        reported: {type: boolean, description: "With lostVersion: whether the site has its new version yet."}
        lostVersion: {type: integer, description: Only in the answer to an accept-loss that is not a repeat.}
    AuditArchive:
      type: object
      required: [first, last, sha256]
      properties:
        first: {type: integer}
        last: {type: integer}
        sha256: {type: string}
    Token:
      type: object
      description: A person who is barred from signing in has only the required fields.
      required: [name, roles, state]
      properties:
        name: {type: string}
        roles: {$ref: "#/components/schemas/Roles"}
        state: {type: string, enum: [valid, expired, revoked]}
        created: {type: string, format: date-time}
        expires: {type: string, format: date-time}
        requestsPerMinute: {type: integer}
        queriesPerDay: {type: integer}
