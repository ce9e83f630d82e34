# Slices, pilot anchors and inherited plans

## Problem

On `nightly`, an ordinary night read 25.6M index rows in seven round trips, sent the whole reservoir to the relays again (1.18 GB), and computed
anchors twice, although 96% of its rows were the same. Those steps ended at 8.0 s and took 90 CPU s.

## Design

A slice's reservoir rows and cell totals are a function of the slice and the plan. [The protocol](../../../docs/protocol.md#inherited-plans) has the rules.
These choices were not obvious.

| Question | Chosen | Rejected |
|---|---|---|
| Reference for the modulo code | The anchor whose sketch is nearest to the cell's seed. It needs no table, and exists for a cell that a region first sees on a later night | Each cell's nearest row in each slice: 7,500 exact rows in a slice of 62,000, or about half again the bytes. The previous centers alone: at the relays they err by 0.1% of the mean cost, which a tight cluster's code cannot bridge. A warm plan therefore also adds an anchor that removes three quarters of its rows' cost |
| Cell totals of a slice | Each site sends them per slice, with 12 bits of mantissa unless it has read all rows. The rows that are sampled with certainty are added from their headers, so that rounding cannot cancel against them | The reservoir's own weights: a distant cell can have only 240 samples, and so an error of 6.5%. Sampling the totals: counts of few distinct rows would no longer be exact |
| Their bytes after a deep read | Fewer slices, once sites × slices × cells and the index sample both exceed eight totals per reservoir row | A budget term in sites × slices × k, which would be about 11 GB at the full size |
| The pilot's bytes | Its codes are kept, and decoded again against the anchors | Fetching those rows twice: 14% more with 4 regions, and over 80% with 24 |
| Warm anchors from a pilot | Costs are corrected for the row's own pull on its mean, which is 6% at 32 rows | Uncorrected gains, which exceed the 3% threshold in a single region |
| Outliers that arrive after the plan | Their rate follows their cost over the larger of the plan's two costs, which equals the former rate on the plan's night | The former share of the outliers' cost: a plan without outliers gave them a rate of 0, and one in the projection's null space was never sampled |
| Order of a site's rows | A later night reads a new slice through the plan's whole sequence of depths, so that its sums have the planning night's order | Sorting 25.6M index rows |
| A stale plan | The setup is appended to the log again, and the relay drops its states | A second session, whose bytes the ledger would have to join |
| Previous centers | A chain of differences, whose earlier entries travel as digests. A center that has not moved keeps its bits | Encoding them from zero each night: 1.1 MB per link, and a common offset can change every center |

The numbers in that table are calculated, not measured.

## Measurements

The host was shared, so times are omitted. `nightly` at a fifth of its size:

| Night | Sites, CPU s | All links, MB | `sample`, MB |
|---|---|---|---|
| First | 12.7 | 335 | |
| Third | 1.9 | 14 | 9.1 |

At the full size the first night's `sample` step sends 1,313 MB instead of 1,180, mostly for the totals. On `embeddings` at k = 300, the pilot's anchors gave
a coreset of 184,521 rows and 14.74 MB between regions, against 184,845 and 14.83 for anchors that started from the means of all rows.

Keeping the threads of `run_concurrently` for 2 s, in one pair of runs with 400 sites and k = 1,000, lowered the relays' CPU time from 6.6 to 5.4 s on an
ordinary night, and from 28.9 to 28.5 s on a first night. So the threads were not the first night's cost, as had been guessed.

## What failed

- An anchor of one row was first encoded coarsely, to save bytes. Its row then had a cost, and so it is exact again.
- The budget for an abandoned plan was keyed on `warm_start_job_id`, which a cluster job leaves empty. No test noticed until one compared `estimate`
  with the bytes, because an abandoned plan had fitted the cold budget.
- No data was found on which the second depth test fails under an inherited plan while the first passes. Rows of high cost also have high scores.

## Open

- On a first night the transfer starts only after all slices are stored: at 10.7 s on an idle host, against 8.0 s before. In a profile under load, the relays
  spent 70 CPU s on the step, about half of it in the search and a third in the kernel. The search has eight rows per anchor in a slice, and its hints come from
  sketches. The pilot and the headers could give the rate and the cell factors, so that a slice's parts leave as soon as it is stored.
- With `--standardize`, any changed row changes the scales, and so the plan. Keeping the plan's units needs a factor per column in the stored result.
- The pilot is float32: 32 rows per cell, which is 13 GB at k = 65,536 and d = 1,024.
- The projection of an inherited plan can be computed by an author who knows all rows of its first job. See entry 0715 for the attack.
