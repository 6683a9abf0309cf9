# After an erasure, another patient's event got 200 and was dropped

**Found by** a model reviewing the design, and one checking a record of requests.

**How it showed.** A correction with the id and revision of an erased one was acknowledged and not stored. As part of a move between sites, it left the event at neither.

**Cause.** The retraction that an erasure leaves agreed with any content, so that the erased patient's rows would pass as repeats. That rule stood in two places, and neither knew who was erased.

**Fix.** [No way in lets an erased patient through](load-undoes-erasure.md), so live content that meets such a retraction is another patient's, and conflicts. `Event.sameContent` alone compares two copies. An erased patient's write also no longer takes the place of another patient's waiting part.

**Cost.** The site's log has format 6. Entries of format 5 are judged by the old rule, so the bug lasts until a group has switched. Checkpoints stay at 5 until then too.

**Test.** `ErasedPatientsTest` in the site.

**Also.** The rule now has a direction, and the first try compared two copies within one write the wrong way round. The test caught that.
