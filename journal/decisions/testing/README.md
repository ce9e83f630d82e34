# Decisions: tests and measurements

| Entry | Subject | Replaced by |
|---|---|---|
| [0001](0001-baseline.md) | Baseline | |
| [0009](0009-headline-measurements.md) | Measuring the headline figures | |
| [0040](0040-synthetic-rows-from-counters.md) | Synthetic rows from counters | |
| [0051](0051-link-emulator.md) | Link emulator: a virtual transmit clock per direction | |
| [0052](0052-local-cluster.md) | Local cluster: reserved ports and one supervising thread | |
| [0060](0060-adversary.md) | The oracle and the adversary | |
| [0061](0061-peers.md) | Tuning the FAISS peers | |
| [0065](0065-simulation.md) | A deterministic simulation of the production services | |
| [0067](0067-sanitizers.md) | Sanitizers with prebuilt libraries | |
| [0070](0070-history-checker.md) | A black-box history checker | |
| [0085](0085-full-size-run.md) | Running 30 billion rows on separate machines | [0220](../sampling/0220-sample-index.md), in part |
| [0100](0100-exact-passes-for-the-checks.md) | Exact passes for the accuracy checks | |
| [0103](0103-adversary-annealing.md) | A noisy ascent that moves idle centers | |
| [0114](0114-checker-coverage.md) | Extending the history checker to the remaining promises | |
| [0121](0121-simulation-gaps.md) | The session exemption, and the accuracy check's fallbacks | [0200](../coreset/0200-error-budget.md), in part |
| [0264](0264-the-encodings-rule.md) | The history checker's `encodings` rule | |
| [0290](0290-benchmarks-of-nights.md) | Workloads, targeted data and the peer for sequences of nights | |
| [1685](1685-a-black-box-oracle-for-the-catalog.md) | A black-box oracle for the catalog | |
| [1742](1742-profile-of-an-ordinary-night.md) | Profile of an ordinary night | |
| [2100](2100-where-the-time-goes.md) | Where the time goes at 30 billion rows | |
| [2101](2101-large-k-on-separate-machines.md) | Large k on separate machines | |
| [2141](2141-large-k-nights.md) | The first night of `large-k` | |
| [2240](2240-full-size-with-power-losses.md) | The full size with power losses | |
| [2380](2380-histories-of-fleet-commands.md) | Histories of fleet commands, series and copies | |
| [2801](2801-sites-api-traffic-on-the-emulated-links.md) | The sites' API traffic crosses the emulated links |
| [3200](3200-whole-nights-at-full-size.md) | Whole nights at 30 billion rows, in uneven regions | |
| [3201](3201-full-size-after-the-speed-changes.md) | Whole nights at 30 billion rows, after the speed changes | |
| [3252](3252-speed-targets-on-one-host.md) | The speed targets on one host, and what stands in the way | |
