# Review of changes to existing tests

A test that is wrong may be replaced only by one as strict, and its author does not judge that.

## Three earlier changes

| Change | As strict as before? |
|---|---|
| The release allowance of `byte_count` (d68a9ad) | Stricter than its parent, but still too wide: 16,384 bytes between regions against a measured release of 7,173, and it grew with the site count, on which a release between regions hardly depends. It is now 2,048 bytes per connection that a release uses: 8,192 between regions, and 45,056 instead of 65,536 in all. The original rule, with no allowance after a restart, rejected correct reports. Tests now plant an error of one byte in each direction, and one byte past the allowance |
| The new checksum in `ResidualFormatTest` (450dd33) | Yes: the same stored bytes, compared bit for bit. The decoder had produced the new value itself, so it was checked separately: with only the call of `rotate_back` removed, the decoder gives the old checksum. The test has d = 4 and so pins one Hadamard block; the stored fixture, with d = 48, pins both |
| A dither key per row in `ModuloCodecTest` (113d9c6) | No. Limits and rows were unchanged, but the grid without dither was no longer tested, and the key was not the row checksum that sites use. Both are now tested with the same limits. With the checksum, only d = 1 at 1e5 fails (1.033 against 1.03): float32 has few distinct values there, and equal rows share an error. Sites send rows of d ≤ 32 exactly, so that one case is omitted |

## Changes since 4b24a30

| Change | As strict as before? |
|---|---|
| Simulation: the session exemption | Stricter: one relay and one job, no site, and the session must then expire |
| Simulation: a failed job is accepted with `--moment-fault wrong-anchor-cost` | Yes. The mode is new, and a done job with probes is a violation in it |
| Simulation: downloads are compared by key | Stricter. It also removes a skip of empty parts that had been added in between |
| `SessionLostDuringRepeatedRequestIsChargedItsLimit` removed | Yes. The transport no longer repeats a request |
| `CellAssignmentTest` expects the nearest compared seed instead of the nearest of all | No, by design: the kernel is now approximate. It is still compared bit for bit, but the expected value uses the product's own seed lists. The independent limits are 36 times a row's nearest cost and 1.1 times the total |
| `attempt_count` removed from the stored fixture's `expected.json` | Yes. Only that member changed, five times, and no stored file did |
| The 2^32-row case shares one site's files among 128 | Its evaluation is stricter, with all rows and an attack. Its sites are now identical, and in one region |
| The adversary's last ascent is replaced by `anneal` | Not on every input: it finds more on most kinds in [0103](../testing/0103-adversary-annealing.md), which does not list the replaced ascent. The reference ascent still runs |
| `BudgetTest`: the cross-region caps rise from 450 and 200 MB to 715 and 245 MB | No. This follows the larger coreset of algorithm version 2 |
| `BudgetTest`: 200,000 rows for 400,000 in the exact case; `CellStructureTest`: rank − 1 for rank | Yes. Both follow a changed definition, with the same tolerances |
| The 300 simulation seeds run as two tests | Stricter: each half must reach every fault and path |
| A TSan suppression of `google::protobuf::DescriptorPool::` | No, but narrow: it hides only races with that class in a stack |
| `test_harness.py`: a tolerance of 1e-12 for 1e-4 | Stricter |
