# The progress estimate

Each step added a fixed fraction, and the transfer most of it. A job with k = 2,000 on 2.4 million rows of 64 values stood at
95% for 40 to 50% of its time, through `solve` and `refine`.

The estimate now divides the finished steps' time by their typical share, and takes the transfer's measured rate where that
is slower. The shares are rounded from one run of that job at each link speed; the new errors are from later runs of it.

| Links | Mean difference between the fraction and the elapsed share, before | After |
|---|---|---|
| 10 Mbit/s, 150 ms | 0.15 | 0.05 |
| 1 Gbit/s, 1 ms | 0.15 | 0.08 |

The previous night's times would predict an ordinary night better, but mislead on a first or rewritten one. They are not used.
