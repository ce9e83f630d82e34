# Estimates of the coordinator's memory and of a job's time

## Memory

The formula has four terms: the solver's sample at d + 200 bytes a row, 112 bytes per value of the centers, 2 more per region, and buffers. It is the
same for first and ordinary nights.

| Shape | Measured, MiB | Formula, MiB |
|---|---|---|
| k = 1,500, d = 256, 4 regions | 347 first; 275 to 317 ordinary | 423 |
| k = 2,500, d = 256, 4 regions | 471; 478 to 512 | 503 |
| k = 5,000, d = 256, 4 regions | 607; 841 to 845 | 764 |
| k = 2,048, d = 1,024, 24 regions | 1,081; 950 to 1,103 | 1,082 |
| k = 16,384, d = 1,024, 24 regions | 4,900 first, before the later changes of entry 1961 | 5,529 |
| k = 65,536, d = 1,024, 24 regions | Not measured | 20,741 |

## Time

The old estimate charged an ordinary night for a first night's round trips, refinement bytes and decoding, and had no term in k² for the coordinator.
The new factors come from these core times:

| Work | Measured |
|---|---|
| A full search | 41 µs a row at k = 16,384 and d = 1,024, with VNNI; 3·10⁻¹²·k·d gives 50 |
| A relay's `sample` step | 165 µs a row at that size, and 11 to 22 µs at k = 5,000 and d = 256 |
| The solver | 4 ms a center at k = 5,000 and d = 256, and 20 ms at k = 16,384 and d = 1,024; about twice that in a job |
| Refinement on a region's link | 1.8·k·d bytes on a first night, and 0.15 to 0.23·k·d on an ordinary one |

| Job at 20 Mbit/s | Estimate, s | Measured, s |
|---|---|---|
| `full`, first night | 42 | 59 on separate machines; `nightly` takes 31 |
| `full`, ordinary night | 5.3 | 8.6 on separate machines, before entry 1961; `nightly` takes 5.0 |
| `large-k-host`, first night | 640 | Over 790 on separate machines, before entry 1961 |
| `large-k-host`, ordinary night | 63 | Not measured |
| `large-k`: first, ordinary night | 4,500, 480 | Not measured |

The factors were fitted to these same runs.
