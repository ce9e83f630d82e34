# Where the thin links idle

## Before the first part

Ranges are over the relays in five runs of `nightly`, on an idle 32-core AVX2 host.

| Stage at a relay | Wall, s | CPU, s | CPU in the outliers' region, s |
|---|---|---|---|
| Decoding the pages | 0.2 to 0.3 | 1.7 to 2.1 | 1.7 to 2.0 |
| Anchors and the int8 copy | 0.8 to 1.2 | 7.0 to 8.1 | 4.9 to 5.3 |
| Assignment | 0.7 to 1.3 | 9.5 to 12.0 | 4.4 to 5.0 |
| Cell structure | 0.2 to 0.4 | 2.1 to 2.6 | 1.4 to 1.6 |
| Selection and residual models | 0.1 to 0.3 | 0.6 to 0.8 | 0.7 to 0.8 |

The four relays use about 75 CPU seconds after decoding, which is the whole gap of 2.4 s on 32 cores. Serial sections
therefore matter little, and over half of the time is in the two int8 kernels. Only a sample that starts before all rows are
assigned would close the gap; [0107](0107-round-trips-and-the-tail.md) has the objection to that. In a machine's first run,
page faults made decoding take 1.2 s.

The link of the outliers' region sets the job time. About 3,500 outliers there were their own anchors and traveled as
float32, which took 3.7 of its 29.4 MB. That led to the limit on a row's score in `select_coreset`.

## During the transfer

A relay encoded a part when its request arrived, in competition with the refinement. If the three streams finished close
together, the link waited. The relay now encodes each stream's next part in advance.

| | Before | After |
|---|---|---|
| Idle time of each link during the transfer on a loaded host, s (one run each, with different coreset sizes) | 0.5 to 0.9 | At most 0.01 |
| Job time on the idle host, s (median and range of three alternating runs) | 20.25 (19.91 to 21.92) | 20.17 (19.97 to 20.47) |

The idle host shows no gain beyond the noise. The change is kept for relays whose cores are busy.

## Rejected

Old and new ran at the same time on one Zen 5 core.

| Change | Result |
|---|---|
| The sketch scan takes one candidate of every group per pass, to avoid a mispredicted branch | 0 to 2% faster with AVX2 |
| The projection keeps 64 columns' images in the L1 cache for 24 rows | No gain with AVX2; up to 17% slower with AVX-512 |

## The time estimate

Its constants had been rescaled without a measurement ([0110](../sampling/0110-pivot-lists.md)). They were left as they are. Site times
are CPU time until `count` ends, from single runs on a loaded Zen 5 host with AVX2 forced.

| | Estimated | Measured |
|---|---|---|
| k = 20, sites of 2M rows, ns a row | 121 | 83 |
| k = 500, sites of 2M rows, ns a row | 145 | 159 |
| k = 5,000, sites of 125,000 rows, ns a row | 370 | 425 |
| `nightly` on the idle host, s | 17.6 | 20.2 |

The job has 10 sequential round trips outside the transfer, not the estimate's 30. The other 3 s cover part of the
computation that it omits.
