# The journal

Each file records one decision or measurement: the problem, the options with their numbers, and what failed. A file describes its own time, and [the manual](../README.md#documentation) describes today.
**Superseded** marks a design that has left the product. **Changed by** marks one that stands, but whose details a later file revises. When you add a file, give it a line here.

[`bugs/`](bugs) has a short note on each mended bug, with its cause and test. Search it by a test's name or a symptom. [`leads/`](leads) has suspicions that nobody has settled.

## Matching and summaries

- [summary-algebra](summary-algebra.md): A summary was runs of instants with a sure and a possible bound. **Superseded** by [plans-and-strategies](plans-and-strategies.md).
- [summary-rounds](summary-rounds.md): Bounded summaries in several rounds beat one round that sends everything. **Superseded** by [plans-and-strategies](plans-and-strategies.md).
- [claims-and-leaders](claims-and-leaders.md): Sites made claims, and some selectors led the others. **Superseded** by [plans-and-strategies](plans-and-strategies.md).
- [plans-and-strategies](plans-and-strategies.md): One plan, a strategy chosen by its price, and what a site may decide alone.
- [ranges-without-sorting](ranges-without-sorting.md): A query's parts are fixed ranges of patients, which any gateway can merge.
- [cheaper-summaries](cheaper-summaries.md): What made summaries smaller, and what did not.
- [fitted-codes](fitted-codes.md): Each site fits the summaries' codes to its own records.
- [the-pages-request](the-pages-request.md): Attrition and a breakdown for about the price of two counts.
- [searching-a-chain](searching-a-chain.md): Long chains are searched, and ask less of the sites.
- [fewer-doubts](fewer-doubts.md): Sites leave out what decides nothing.
- [times-at-the-gateways](times-at-the-gateways.md): Gateways keep no patient's times between queries, though that would be faster.
- [cells-and-masks](cells-and-masks.md): Wide queries travel as cells of days and bit masks.
- [the-dearest-queries](the-dearest-queries.md): What the widest queries cost after that, change by change.
- [what-the-cells-made-worse](what-the-cells-made-worse.md): Exact instants of counts, the live heap and the restart, against 0.5.0.
- [neighbouring-ranges](neighbouring-ranges.md): Sites read a stretch of the store for several ranges at once, and why the one process had hidden the need.
- [everyday-queries-at-their-floor](everyday-queries-at-their-floor.md): Why everyday queries did not halve their CPU.
- [what-is-left-of-a-querys-cpu](what-is-left-of-a-querys-cpu.md): Why the mix on one machine gains less than its queries do, and what else was tried on the merge.
- [corrected-births](corrected-births.md): A correction of one birth changes one patient in the kept column.
- [memory-of-a-dense-patient](memory-of-a-dense-patient.md): A long query over a dense patient must give its sets back early.
- [bounding-an-incomplete-answer](bounding-an-incomplete-answer.md): Each site's totals by code bound an answer that lacks it.
- [the-count-first](the-count-first.md): A late request is followed by a second one, for the bare count.
- [lists-under-load](lists-under-load.md): Members travel as packed columns.
- [writing-a-large-cohort](writing-a-large-cohort.md): How a large cohort's rows are written quickly.

## The language and its results

- [parser-wider-than-the-language](parser-wider-than-the-language.md): The grammar accepts too much, so that errors can show both readings.
- [reference-search](reference-search.md): How the brute force finishes on the largest patients.
- [verifying-every-plan](verifying-every-plan.md): `verify` asks in each way that people do, on one snapshot.
- [comparing-edges](comparing-edges.md): How times, dates alone and clipped edges compare. **Changed by** [periods-keep-their-parts](periods-keep-their-parts.md).
- [periods-keep-their-parts](periods-keep-their-parts.md): A joined period carries the list of its parts.
- [asking-about-sites](asking-about-sites.md): Instants are labelled with their site only where a query asks for it.
- [values-stay-home](values-stay-home.md): Two values are compared only within a site.
- [dates-and-new-members](dates-and-new-members.md): `TODAY`, `AS OF`, new members and coverage. **Changed by** [the-networks-date](the-networks-date.md).
- [the-networks-date](the-networks-date.md): The machines' clocks vote on a snapshot's date.
- [saved-definitions](saved-definitions.md): Definitions have versions that never change, in the ledger.
- [reports-without-exports](reports-without-exports.md): A study's table and curve need no rows of patients.
- [one-class-for-each-report](one-class-for-each-report.md): Each kind of report is one class. **Changed by** the next two.
- [one-summary-for-all-variants](one-summary-for-all-variants.md): `impact` takes one more summary, of those whom the stages leave open.
- [what-a-report-costs](what-a-report-costs.md): A curve gets only the next outcome, and why a rate of everyone costs three requests.
- [one-class-for-each-summary](one-class-for-each-summary.md): Each kind of summary is one class.
- [records](records.md): The ledger keeps an answer with its snapshot, and the gateway reruns it.
- [notes-that-stay-rare](notes-that-stay-rare.md): When an answer notes a silent feed or a lacking code.

## ATLAS and codes

- [atlas-as-a-query](atlas-as-a-query.md): An ATLAS definition becomes an ordinary query.
- [reading-an-atlas-definition](reading-an-atlas-definition.md): Its reading is recognized in the tree that runs.
- [packed-concept-sets](packed-concept-sets.md): A concept set is one packed object.
- [atlas-at-size](atlas-at-size.md): Abridged plans, and what else made real definitions fast.
- [atlas-on-the-new-engine](atlas-on-the-new-engine.md): Definitions take no masks, and their median is fixed cost.
- [concept-zero-in-optional-cells](concept-zero-in-optional-cells.md): Loads mark which cells said 0, and older sources need `--mark-zeros`.
- [vocabulary-file](vocabulary-file.md): The vocabulary is one mapped file, which the ledger keeps.
- [code-search-limits](code-search-limits.md): A search keeps the commonest codes that fit, and says so. **Changed by** [blurring-counts](blurring-counts.md).
- [near-misses](near-misses.md): A search that finds nothing is respelt against the stored codes.
- [picking-a-concept](picking-a-concept.md): A picked name includes its descendants.
- [totals-on-a-narrow-link](totals-on-a-narrow-link.md): Totals by code travel as compressed changes, in pages.

## Load, queues and slow nodes

- [hedging-and-deadlines](hedging-and-deadlines.md): When 0.1.0 called a second replica, and gave up on a site. **Superseded** by [flow-control](flow-control.md).
- [bursts-and-priorities](bursts-and-priorities.md): How 0.1.0 ranked light and heavy queries. **Superseded** by [flow-control](flow-control.md).
- [flow-control](flow-control.md): One flow control in place of 92 constants. **Changed by** [backlogs-and-returning-sites](backlogs-and-returning-sites.md).
- [backlogs-and-returning-sites](backlogs-and-returning-sites.md): Its limits, after returning sites and a real burst had broken them.
- [giants-and-early-refusals](giants-and-early-refusals.md): The largest queries give way for longer, and refusals come early. **Changed by** [waiting-in-line](waiting-in-line.md).
- [who-is-refused-in-a-burst](who-is-refused-in-a-burst.md): Whether admission was at fault for a burst's refusals. **Changed by** [waiting-in-line](waiting-in-line.md).
- [a-recorded-burst](a-recorded-burst.md): What a recorded burst showed, and what was changed for it.
- [waiting-in-line](waiting-in-line.md): A burst is queued, and not refused.
- [keeping-the-cores-full](keeping-the-cores-full.md): How a burst of waiting queries keeps the gateways busy.
- [where-work-finishes-first](where-work-finishes-first.md): Work goes to the gateway or replica that should finish it first.
- [heavy-threads-give-way](heavy-threads-give-way.md): On a gateway of its own, heavy queries get only idle cores.
- [a-share-for-long-work](a-share-for-long-work.md): Loads, exports and compaction get a share of the cores.
- [queries-beside-a-load](queries-beside-a-load.md): What a query waits for while a large load runs.
- [replaying-recorded-runs](replaying-recorded-runs.md): The simulation replays recorded runs, so that it can be believed.

## Storage

- [storage-layout](storage-layout.md): How a segment lays out timelines. **Changed by** [reading-by-sweeps](reading-by-sweeps.md).
- [reading-by-sweeps](reading-by-sweeps.md): A batch of patients is read by sweeps, and not by cursors.
- [reading-in-parts](reading-in-parts.md): New patients are numbered by range, so that a query's parts read less.
- [stored-row](stored-row.md): A row's details are one number, which points into a list of forms.
- [tag-index](tag-index.md): An index of six tags, built when a segment opens. **Superseded** by [tag-layouts](tag-layouts.md).
- [tag-layouts](tag-layouts.md): How segment version 4 stores OMOP's tags.
- [id-index](id-index.md): How a write finds its id's highest revision.
- [revisions-as-kills](revisions-as-kills.md): One mechanism serves old versions and waiting corrections.
- [live-rows](live-rows.md): Live rows are read beside the base, and when they are merged into it.
- [damage-under-a-running-node](damage-under-a-running-node.md): What queries read is copied into memory, and the rest is checked.
- [regular-scans](regular-scans.md): Three background scans that grew with a site.
- [a-site-with-a-past](a-site-with-a-past.md): What grew with ten years of files and corrections, and how it left the log.
- [where-a-restart-goes](where-a-restart-goes.md): Where a restart's seconds go.

## Writes, snapshots and replication

- [ledger-or-fence](ledger-or-fence.md): Writes wait for a ledger, so that queries need no fence.
- [ledger-state](ledger-state.md): What the ledger keeps where, and how it batches. **Changed by** [rebuilding-the-ledger](rebuilding-the-ledger.md).
- [what-a-version-names](what-a-version-names.md): A version must not depend on what came after it.
- [batching-writes](batching-writes.md): A site has one batcher, at its leader.
- [a-refusal-is-final](a-refusal-is-final.md): The log remembers each request that got 409, so that no late copy is saved.
- [cost-of-a-write](cost-of-a-write.md): Where a live write's CPU goes.
- [how-long-writes-gather](how-long-writes-gather.md): How long writes wait for each other.
- [gathering-in-the-client](gathering-in-the-client.md): Feeds gather their events, since only they know how long they can wait.
- [stalls-of-writes](stalls-of-writes.md): The causes of four stalls.
- [bulk-loads](bulk-loads.md): A large load takes two log entries.
- [ratis-over-our-own-transport](ratis-over-our-own-transport.md): Ratis runs over the node's own RPC, and what we found in it.
- [walling-ratis-off](walling-ratis-off.md): One package knows Ratis.
- [rejoining-after-a-lost-disk](rejoining-after-a-lost-disk.md): A replica notices by itself that its folder is a copy.
- [whose-folder](whose-folder.md): A data folder names its owner, and an operator's slip deletes nothing.
- [new-voters](new-voters.md): Replicas that had a seat, and whose vote did not count.
- [a-voter-that-was-a-candidate](a-voter-that-was-a-candidate.md): Why one election took four rounds.
- [a-leader-that-slept](a-leader-that-slept.md): A paused leader cannot commit with a replica that has forgotten.
- [a-new-leader-at-once](a-new-leader-at-once.md): A ledger's leader that dies or hangs is replaced in about half a second.
- [rolling-upgrades](rolling-upgrades.md): The order of an upgrade, and how a group switches formats.
- [one-verdict-for-each-entry](one-verdict-for-each-entry.md): Applying an entry reads only what the log has decided, and a replica that differs stands aside.

## The ledger's recovery

[How the ledger recovers](../docs/recovery.md) has today's rules in one place.

- [rebuilding-the-ledger](rebuilding-the-ledger.md): Sites own their facts, and a restarted ledger doubts itself. **Changed by** [who-vouches-for-the-ledger](who-vouches-for-the-ledger.md) and [four-of-five](four-of-five.md).
- [who-vouches-for-the-ledger](who-vouches-for-the-ledger.md): Only sites that kept running can vouch for a restarted ledger. **Changed by** [hearing-every-replica](hearing-every-replica.md).
- [hearing-every-replica](hearing-every-replica.md): After a full stop, every replica must be heard.
- [witnessing-before-acting](witnessing-before-acting.md): New sites and definitions need witnesses first, and audit numbers jump.
- [ending-a-wait](ending-a-wait.md): `stop-waiting` gives consent without retiring a site.
- [pacts-of-the-ledger](pacts-of-the-ledger.md): A way to elect without every hospital. It lost an entry, and is not in the product. **Superseded** by [four-of-five](four-of-five.md).
- [four-of-five](four-of-five.md): Four of five ledger nodes elect after a restart. **Changed by** [what-protects-each-command](what-protects-each-command.md).
- [what-protects-each-command](what-protects-each-command.md): One ledger disk that goes back undoes no act, and the model has sites.
- [after-a-second-rebuild](after-a-second-rebuild.md): What a later rebuild must still know.
- [three-rare-losses-of-the-ledger](three-rare-losses-of-the-ledger.md): Snapshots from a time of doubt, two rebuilds in one epoch, and an old `cluster.yaml`.
- [turns-of-an-admin](turns-of-an-admin.md): A late request of an admin cannot overrule a later one.
- [a-site-that-recovers](a-site-that-recovers.md): A restored site stays out of answers until its lost loads are repeated.
- [what-a-recovery-overlooked](what-a-recovery-overlooked.md): Four cases that those rules had left open.
- [merges-after-a-restore](merges-after-a-restore.md): A restored site takes its merges from the ledger, and not from its backup.
- [outages-of-an-ordinary-week](outages-of-an-ordinary-week.md): Needless outages that an operator met, and their remedies.

## Reading data sets

- [importing](importing.md): Ids come from a row's content, and nothing is sent until all is read.
- [settling-a-patient](settling-a-patient.md): Each patient's rows are brought together before they become events.
- [reading-fhir](reading-fhir.md): FHIR is read by its own rules, and files are known by their content.
- [reading-real-fhir](reading-real-fhir.md): Stays, padded dates and code systems in real exports.
- [what-rows-mean](what-rows-mean.md): What rows mean in the files that real converters write.
- [arrivals-and-departures-in-meds](arrivals-and-departures-in-meds.md): MEDS's arrivals and departures are paired into spans.
- [loading-in-parallel](loading-in-parallel.md): How loading got back its speed.
- [loading-real-omop](loading-real-omop.md): The same for OMOP with realistic tags.
- [earlier-readings](earlier-readings.md): A row is read again by each earlier release's rules, to know its old ids.

## Refreshing and corrections

[How corrections outlast loads](../docs/corrections.md) has today's rules in one place.

- [loading-again](loading-again.md): A refresh logs only the difference.
- [deltas](deltas.md): The site kept memos of what a delta might refer to. **Superseded** by [kept-rows](kept-rows.md).
- [kept-rows](kept-rows.md): The loading command keeps each source's rows, and derives touched patients afresh.
- [replacing-listed-patients](replacing-listed-patients.md): The site then only replaces those patients.
- [keeping-fhir-resources](keeping-fhir-resources.md): The same for FHIR's resources.
- [carrying-corrections-over](carrying-corrections-over.md): An upgrade merges each old correction with today's reading of its row.
- [one-judge-of-corrections](one-judge-of-corrections.md): One class judges every correction in a load's reach. **Changed by** [stops-for-corrections](stops-for-corrections.md).
- [stops-for-corrections](stops-for-corrections.md): Where the input does not settle a case, the load stops.
- [following-a-spelling](following-a-spelling.md): A correction knows its code as it is written, and a load stops at one that cannot follow.
- [saving-a-dealt-load](saving-a-dealt-load.md): A dealt load is held, sealed and checked at every site before it is adopted. **Changed by** [a-whole-deal](a-whole-deal.md).
- [a-whole-deal](a-whole-deal.md): The ledger makes a dealt load count at all sites, or at none.

## Withdrawals, access and privacy

- [withdrawing-a-patient](withdrawing-a-patient.md): The sites keep a hashed list of withdrawals, so that it outlasts the ledger. **Changed by** [testing-withdrawals](testing-withdrawals.md) and [who-vouches-for-the-ledger](who-vouches-for-the-ledger.md).
- [withdrawing-merged-records](withdrawing-merged-records.md): A withdrawal follows the links between a patient's ids. **Changed by** [a-site-that-recovers](a-site-that-recovers.md).
- [merges-of-erased-records](merges-of-erased-records.md): What becomes of an erased FHIR record's merges.
- [small-counts](small-counts.md): Counts under 11 were hidden, with no noise. **Superseded** by [blurring-counts](blurring-counts.md).
- [blurring-counts](blurring-counts.md): Counts get noise that is fixed by the query and its members. **Changed by** [true-words-for-counts-and-time](true-words-for-counts-and-time.md).
- [true-words-for-counts-and-time](true-words-for-counts-and-time.md): A withheld count reads "at most 22", and answers note time past the data.
- [token-leases](token-leases.md): Nodes trust their copy of the tokens for three seconds.
- [single-sign-on](single-sign-on.md): The gateway calls the issuer, and the page keeps the state.
- [sign-outs-in-the-ledger](sign-outs-in-the-ledger.md): The ledger keeps sign-outs, so that they reach every gateway. **Changed by** the next.
- [a-tab-has-one-holder](a-tab-has-one-holder.md): A page removes its tokens as the tab leaves it.
- [audit-on-the-barrier](audit-on-the-barrier.md): A query's audit entry is the entry that fixes its snapshot.
- [archiving-the-audit-trail](archiving-the-audit-trail.md): The trail is compressed, and can be moved into files.
- [a-hospital-in-control](a-hospital-in-control.md): A hospital's pause, veto and record lie in a file that the hub never writes.
- [the-last-check](the-last-check.md): One check before a reply's first byte.
- [what-leaves-a-hospital](what-leaves-a-hospital.md): A pause and a veto stop what is under way.

## Nodes, links and clients

- [rpc-transport](rpc-transport.md): Nodes call each other over framed sockets, and not gRPC.
- [hospitals-that-dial-out](hospitals-that-dial-out.md): An outbound replica keeps a spare connection at each hub node.
- [idle-connections](idle-connections.md): Nodes ask for BBR on their own sockets.
- [health](health.md): Nodes probe a real request when they are asked whether they are ready.
- [leaving-a-silent-node](leaving-a-silent-node.md): A client watches a node's health while it waits.
- [moving-on](moving-on.md): How clients and nodes pass over one that is cut off.
- [cut-off-replies](cut-off-replies.md): A reply that is cut off must fail in the client.
- [starting-many-jvms](starting-many-jvms.md): Options that let many nodes start on one machine. **Changed by** [what-a-round-waits-for](what-a-round-waits-for.md).
- [per-process-overheads](per-process-overheads.md): What each JVM costs in compiling.
- [what-the-compilers-did](what-the-compilers-did.md): Why a node was slow just after its start. **Changed by** [a-cache-that-knows-queries](a-cache-that-knows-queries.md).
- [a-cache-that-knows-queries](a-cache-that-knows-queries.md): The start-up cache's profiles come from real queries, so a cold node is fast sooner.
- [eleven-nodes-on-two-cores](eleven-nodes-on-two-cores.md): No option let the fault run pass on two cores.
- [workbench-and-export](workbench-and-export.md): The page has no build step and no parser of its own, and an export carries its record.
- [history-across-tokens](history-across-tokens.md): Whose history the workbench shows after a token is renewed.

## How speed is measured

- [baseline](baseline.md): The commit that later versions are timed against.
- [benchmark-shapes](benchmark-shapes.md): Shapes of query that do not flatter the engine.
- [timing-what-users-send](timing-what-users-send.md): The benchmark asks as the workbench does, and not only for counts.
- [omop-in-the-benchmark](omop-in-the-benchmark.md): It also has realistic OMOP and ATLAS definitions.
- [checking-answers-under-writes](checking-answers-under-writes.md): It checks answers afterwards, on the same snapshot.
- [duckdb-best-shot](duckdb-best-shot.md): The SQL that gives DuckDB its best time.
- [warm-up-and-size-on-one-machine](warm-up-and-size-on-one-machine.md): How much of the figures on one machine was the method.
- [timing-everything](timing-everything.md): Every command and endpoint is timed at two sizes.

## Measurements and profiles

Each describes the commit that it names. The runs at full size come first, roughly from the oldest to the newest. [Benchmarks](../docs/benchmarks.md) has today's figures.

- [figures-of-the-first-release](figures-of-the-first-release.md): The figures of 0.1.0.
- [merge-at-full-size](merge-at-full-size.md): The first run on 9 billion events.
- [two-runs-at-full-size](two-runs-at-full-size.md): The first runs of plans and strategies at that size.
- [what-a-round-waits-for](what-a-round-waits-for.md): Why a round took three times its round trip.
- [the-window-of-replies](the-window-of-replies.md): The window that protects light replies held the widest queries to a third of the link.
- [a-third-run-at-full-size](a-third-run-at-full-size.md): What lay behind each missed target.
- [where-a-count-goes](where-a-count-goes.md): The profile and floors of a count in 0.3.0.
- [the-mix-at-full-size](the-mix-at-full-size.md): Which shapes and forms set the p99.
- [an-everyday-query](an-everyday-query.md): Where an everyday query's time goes.
- [a-wide-querys-floor](a-wide-querys-floor.md): How far a wide query is from its floor.
- [the-fourth-release-at-full-size](the-fourth-release-at-full-size.md): The tail of 0.4.0.
- [the-last-look-at-wide-queries](the-last-look-at-wide-queries.md): Whether the query path of 0.4.0 had become slower.
- [figures-of-the-fourth-release](figures-of-the-fourth-release.md): The figures of 0.4.0.
- [behind-wide-queries](behind-wide-queries.md): What the slowest everyday queries wait for.
- [where-the-time-goes](where-the-time-goes.md): Each phase of a query at full size, before cells and masks.
- [where-the-time-goes-with-cells](where-the-time-goes-with-cells.md): The same with them. The run hung, and showed a deadlock. **Superseded** by [where-the-time-goes-now](where-the-time-goes-now.md).
- [where-the-time-goes-now](where-the-time-goes-now.md): The same after the redesign.
- [where-the-time-goes-with-full-links](where-the-time-goes-with-full-links.md): The same once the window follows the link.
- [two-releases-on-the-same-machines](two-releases-on-the-same-machines.md): 0.5.0 and 0.6.0 in turn at full size, on the kept-back shapes.
- [figures-of-the-sixth-release](figures-of-the-sixth-release.md): The figures of 0.6.0 on one machine, with every run.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes after 0.2.0 cost.
- [cost-of-the-fifth-release](cost-of-the-fifth-release.md): What the fixes after 0.4.0 cost.
- [two-thousand-queries-an-hour](two-thousand-queries-an-hour.md): One run at the brief's own rate.
- [omop-at-full-size](omop-at-full-size.md): ATLAS definitions on billions of events.
- [three-hundred-sites](three-hundred-sites.md): A run with 300 sites.
- [a-national-network](a-national-network.md): What stops a network of 200 million patients first.
- [a-gateways-start](a-gateways-start.md): How a gateway copies the directory of 200 million patients.
- [guessing-a-querys-cost](guessing-a-querys-cost.md): The guess that orders queries, and how many parts and calls a query gets.
- [a-national-network-again](a-national-network-again.md): The same network after those two changes. It fell behind, and its gateways ran out of heap.
- [a-large-site](a-large-site.md): One site of a billion events.

## Checks and reviews

- [fault-bugs](fault-bugs.md): The bugs that the history checker found.
- [fault-runs](fault-runs.md): Its past runs.
- [repeating-the-fault-runs](repeating-the-fault-runs.md): Why CI's own seeds failed now and then.
- [checking-slips-and-losses](checking-slips-and-losses.md): It learned operators' slips and losses of the ledger.
- [faults-behind-the-losses](faults-behind-the-losses.md): It learned the faults behind the losses that it had missed.
- [checking-the-new-engine](checking-the-new-engine.md): It forces each strategy, since small data chooses only one.
- [answers-that-are-due](answers-that-are-due.md): Its runs after nodes began to warm up.
- [making-the-checks-strict](making-the-checks-strict.md): Rules of its judge that had been loosened were made strict again.
- [checking-the-second-release](checking-the-second-release.md): The promises of 0.2.0, checked from outside.
- [checking-the-speed-changes](checking-the-speed-changes.md): The same after a series of changes for speed.
- [checking-promises-after-the-new-refresh](checking-promises-after-the-new-refresh.md): The same after kept rows.
- [ten-new-seeds](ten-new-seeds.md): Ten fault runs before 0.4.0.
- [checking-the-fourth-release](checking-the-fourth-release.md): The promises of 0.4.0.
- [checking-the-fifth-release](checking-the-fifth-release.md): The promises of 0.5.0.
- [checking-the-sixth-release](checking-the-sixth-release.md): The promises of 0.6.0, also on millions of events.
- [testing-refreshes](testing-refreshes.md): An independent test of refreshing.
- [refresh-model-runs](refresh-model-runs.md): Long runs of `RefreshModelTest`.
- [judging-loads-by-identity](judging-loads-by-identity.md): `IdentityModelTest` judges loads by identities that the product cannot see.
- [testing-withdrawals](testing-withdrawals.md): An independent test of withdrawals. **Changed by** [who-vouches-for-the-ledger](who-vouches-for-the-ledger.md).
- [testing-the-new-questions](testing-the-new-questions.md): A second brute force for sites, values, time and reports.
- [testing-as-a-new-user](testing-as-a-new-user.md): The workbench and the manual, tried by a newcomer.
- [fuzzing-for-memory](fuzzing-for-memory.md): Fuzzing also bounds what a decoder allocates.
- [reviewing-the-fourth-release](reviewing-the-fourth-release.md): A review of the last changes before 0.4.0.
- [replaced-tests](replaced-tests.md): Verdicts on tests that were replaced after 0.2.0.
- [replaced-tests-of-answers](replaced-tests-of-answers.md): The same for tests of answers, after 0.3.0.
- [disagreements](disagreements.md): Where the documents of 0.2.0 disagreed.
- [promises-that-were-cut](promises-that-were-cut.md): Promises that a shorter manual had lost.
- [lines-that-left-the-known-issues](lines-that-left-the-known-issues.md): What became of each known issue of 0.5.0.
