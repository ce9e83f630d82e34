# Parts per slice, shared between jobs

## Problem

An ordinary night of `nightly` changes one day of 28, but stored its whole coreset again (190 MB), and named every row's anchor and
weight on the links. A row's probability depended on its anchor's totals in that night's reservoir, so 6.9% of the rows were new
although only 3.6% of the data was. Parts were ranges of dither seeds over a whole region, so none could outlive a job.

## Design

A part is one slice's priority rows, or its other rows in one range of dither seeds. Three things had to leave it.

| Depended on the night | Now |
|---|---|
| Each anchor's mean cost and weight, in a row's probability | Frozen in the header, at 6 significant bits: 15 to 21 kB per region. An anchor without rows in the plan's job gives its later rows probability 1 |
| Anchor factors and the delivered error, in the header | A message of their own, computed with the night's mean costs |
| Cell factors, in the weights of priority rows | A priority row names its cell and certainty, and the coordinator applies the factor |

Two simpler rules for priority rows were rejected on paper. Base weights alone lose the exact weights of duplicates in a coreset that is not
calibrated. One factor per anchor changes an outlier's weight of 1 if a row that was sampled by chance shares its anchor.

**Requests.** 28 slices in 4 regions with 9 parts each are 1,008 parts of 1,900 rows. One request and one commit cover up to 32,768 rows, range by range.
The relay fetches each request's rows from the sites when it arrives. Fetching slice by slice would make fewer site calls, but the
solver needs the first range of every slice, so the relay would hold the whole coreset. The rows that train the row model are kept, since fetching
them twice doubles the site bytes of a small job.

**Row cache.** A slice whose digest the cached job lacks is matched against all cached slices that the new job lacks. That needs no
partition names, and covers upserts, lost partitions, regrouped slices and released results, which count as one slice. Matching is per request, not per part;
otherwise each of 28 changed slices would decode all 28 candidates.

**What a job stores itself.** With linked parts, the rest of the result would have exceeded a tenth of a coreset.

| `nightly`, first night, MB | Version 3, computed | Version 4, measured |
|---|---|---|
| Centers | 10.2, as float64 | 5.1, as float32 where that is exact |
| Calibration offsets, a copy of the rows' attributes, and their clusters | 10.2 for the offsets alone | 3.6 in all |

Offsets are coded to 10⁻⁹ of their cluster's mean cost. Rows are sorted by their attributes before their hash, so weights decode without values and need no copy.
A row's cluster is stored only if it differs from its anchor's.

## Measurements

All runs shared their host with compilers, so only bytes and CPU time mean anything.

| | Before | After |
|---|---|---|
| k = 500, 8 million rows, third night: new coreset rows | 7.1% | 3.6% |
| Its stored coreset, result and centers, MB | 21.9 | 1.55 |
| First night's coreset step between regions, bytes a row: eight ranges; three | 76.7 | about 79.6; 78.4 |
| A cold job after those nights, from the row cache, MB between regions; a first night has 15.4 and 16.0 | 2.1 | 3.0 |
| `fetch`, coordinator's CPU s: eight ranges; three | 1.25 | 1.51; 1.23 |
| `nightly`, first night, MB between regions, with pilot anchors too | 147.9 | 150.9 |

On `nightly`, attributes take 1.26 bytes a row: 0.47 the anchor, 0.59 the weight, 0.13 each part's table of weights, and 0.07 the stratum.

At k = 5,000 with 2.5 million coreset rows, an inherited night stores 9.6 MB of parts, 5.1 of centers and 3.9 of result, against 276 MB of parts on the first.
The coordinator takes 5.9 CPU seconds to load and decode the rows once, of which 2.4 run during the first round trips, and 1.0 for their moments.
The rounding cost took 0.35 µs a row and needs a second dequantization, so an eighth of the rows now estimates it.

A linked row keeps its cluster from the earlier result unless a changed center is nearer, so only new rows and those of changed centers search all centers.
On `embeddings` with k = 1,000 and 568,000 coreset rows, that lowered the coordinator's CPU time from 7.6 and 7.4 s to 6.6 s on the third and fourth nights; the gain grows with k.
The second night gains nothing, since a cold job calibrates to its last round's centers and not to its final ones.

## What went wrong

- The result's digest first covered the parts' keys, and so the partitions' names and bytes. Rows with -0 in place of 0 then had another digest.
- Eight ranges in every slice left 190 rows per part at k = 500, and a part has about 700 bytes of tables and coder states. Such slices now have
  three ranges, which end where the solver's samples do.
- An inherited plan that a job had enlarged was inherited again, with its stale anchors and a higher size limit. The next job now plans anew.
- The totals were first an interactive call. Such a call measures the link, and this one shares it with the parts, so it would have shrunk the inline limit of refinement.
  The few requests of an inherited plan get a whole inline reply without measuring; the gain, about one round trip, is computed and not measured.

## Not done

The first night's links start only when all slices are stored, because the rate needs the whole reservoir's summary.
