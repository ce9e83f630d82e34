# A relay under 4 GiB with 55% of the rows

[0107](0107-round-trips-and-the-tail.md) blamed the float32 rows and their int8 copy. That was wrong: they take 2.4 and
0.6 GiB. Another 1.0 GiB was the sites' sample pages and their receive buffers, which had been freed but stayed resident.
Each receiving thread had its own malloc arena, and `malloc_trim` does not shrink the top of a thread's arena.

| `nightly` with shares 55/25/15/5, single runs | Relay peak, MiB |
|---|---|
| `malloc_trim` alone: it returned 11 MiB | 4,740 |
| With at most 8 arenas | 3,825 |
| The same, with the trim and the int8 copy made beside the anchors; kept | 3,844 |

The trim took 0.14 s, which is why it runs beside the anchors. With equal shares the peak fell from 2,305 to 1,900 MiB.
Digests are unchanged. The effect on job time was not measured alone.
