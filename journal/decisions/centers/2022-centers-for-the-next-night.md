# Centers for the next night

## Problem

The second night of a chain sent all centers to every region, and searched every reservoir row among them. Later nights sent each changed center twice, in
that night's first round and in the next night's shared centers, and compared the stored rows with it both times.

## Design

After its last round, a cold job begins the chain of shared centers. Both sides encode the last partition centers, so that entry crosses no link, and a second
entry has the last move. The relays cache both, and store exact labels under them while the coreset is still in transfer. The job skips this if it is too small to store a
baseline, or has one slice per region.

An inherited job now extends the chain after its solve, with the warm solution. A center changes only if it is outside refinement's tolerance, and is then encoded to half of it,
so that noise in the estimated costs changes none.

| Option | Why not |
|---|---|
| Store the bounds of the cold rounds | They are not exact, so a result would depend on the cache |
| End at the last partition centers | Loses the last round's gain, 0.09% on `embeddings` |
| Label after the job is done | The job's release ends the relay's work, and a night that follows at once would repeat it |
| Calibrate to the shared centers | One more reply of sums. Calibration keeps the earlier clusters anyway |

## Measurements

| Second night, k = 1,000 | Before: MB, relays' CPU s | After | Third night, after |
|---|---|---|---|
| `embeddings`, 24 regions | 11.35, 7.1 | 3.52, 3.2 | 3.50, 3.3 |
| `nightly`, 4 regions | 2.51, 3.6 | 1.56, 1.6 | 1.61, 1.6 |

These include journal 2021. At k = 5,000 on 200 sites, the second night takes 6.0 MB on `nightly` and 9.9 on `embeddings`.

The entry used to travel with the coreset requests. They are concurrent, and each carried it: 1.2 MB for an entry of 72 kB on three links. It now travels with the first round.

## Limits

The full search has moved to the first night, which waits for it unless the transfer or the calibration takes longer. It returns on the night after a cold
solution has replaced a warm one, and when the chain starts again, after 64 entries or four times its first size.
