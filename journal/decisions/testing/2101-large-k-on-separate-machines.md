# Large k on separate machines

On one host, 24 relays share all cores, so the largest region borrows those of the small ones. The question for separate machines: with at
most 8 cores a region, which step keeps the links idle, and does every node stay within its memory and disk?

All runs are single runs. The machines had AVX-512 VNNI and 4 GiB a core, and each remote region a real link of 20 Mbit/s and 150 ms.

## k = 16,384

`large-k-host`, at an early commit of the redesign on 25 machines (8 cores for the coordinator and the largest region, 1 for the smallest), and at
`9b3defb` on one host with 32 cores and AMX.

| End of step, s | `seed` | `count` | `sample` | `solve` | `coreset` | `refine` | Job | Link time |
|---|---|---|---|---|---|---|---|---|
| Machines, first night | 16 | 20 | 261 | 589 | 687 | 708 | 878 | 375 |
| Machines, second night | | | 10 | 45 | 36 | 131 | 238 | 15 |
| One host, first night | 21 | 25 | 189 | 303 | 610 | 524 | 632 | 379 |
| One host, second night | | | 12 | 27 | 27 | 65 | 70 | 15 |

The machines showed three defects, which the later commit has fixed:

- **Reservations.** Each region reserved a tenth of the byte budget for its sites, so 24 could not hold theirs together, and some waited 45 s.
  An allowance now follows the region's share.
- **Calibration** searched all 9 million coreset rows on 8 cores after refinement: 168 s of the first night, and 192 s of the second ([1961](../coreset/1961-inherited-calibration.md)).
- **Anchors** took 4,100 CPU s on all relays, 73% of them in the search ([1941](../coreset/1941-anchors-follow-the-rows.md)).

What remains of the first night's 1.67 times link time: **the links are idle for the first 195 s**, since no part exists before every relay has
fetched and labeled its whole reservoir. From then on the busiest link is full, and the job ends 21 s after it. The target of 1.3 leaves 114 s for both.

## k = 65,536: not finished

`large-k`, at commit `21271a6`, on 27 machines with 82 cores. The run was ended after 66 minutes, in the first round of refinement.

| Step | Time, s | Largest node |
|---|---|---|
| `seed`, `count` | 123 | |
| `sample` | 1,036 in the largest region, after 180 in which its sites' disk was full; 2,094 in the slowest | Relay: 4.7 GB of memory, 25 GiB of disk, 6,000 CPU s |
| `anchors` | 266 | |
| `solve`, from the first part | 770 | Coordinator: 13.4 GB of memory |
| `coreset` | 3.5 GB on the busiest link in 1,460 s, at 2.4 MB/s | Job store: 15 GB |
| `refine`, first round | 541 in the largest region; nine others had not finished after 700 | Relay: 6.7 GB |

- **A relay whose rows exceed its page cache thrashes.** The small regions' machines had 8 or 16 GiB, of which their 42 sites took 5 GB. The pilot's
  relocations, the explained share and refinement read the mapped files in no order, and the kernel read ahead 8 MiB for each row: 1.5 GB/s from
  the disk, with 2% of the CPU in user code. Regions of similar size that fitted took 151 s for `sample`, and these 1,153 and 2,094. The largest relay,
  with 25 GiB of rows in 32 GiB, did not thrash. These passes need to read in file order, and the rest needs `MADV_RANDOM`.
- **My plan for the sites' disks was wrong twice.** A first night keeps 190 bytes of scratch space per row read, as much as the index of float16 rows.
  The job waited, named the full disk, and continued once there was room. But it showed those sites as blocking for the next 17 minutes, since only
  the relay's next reply clears them.
- **The coordinator had 6,900 threads,** one per batch of parts. It now has eight per region.
- Single connections again made no progress for 10 s on full links with 60,000-byte packets. Later batches no longer wait for an earlier one's last range.
