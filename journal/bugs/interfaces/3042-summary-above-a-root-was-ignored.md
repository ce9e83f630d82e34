# An operation ingested stale parts below a root per site

**Found by** an independent test of the fixes to retries. The root was one directory of a table, whose `_metadata` omitted a part.

**Cause.** The confinement refused that file, which counted as no summary.

**Fix.** A site reads the `_metadata` of each ancestor of an allowed input, without following a link if it is above the roots. It uses only the entries below the input. Refusing every such table would have refused complete ones too.

**Test.** `test_site_checks_metadata_above_its_input_roots_unless_it_is_a_link`.

**Cost.** A message may name a missing file below the roots that this summary lists. A linked summary above the roots is still not checked.
