# Bugs: tests and measurements

| Entry | Subject |
|---|---|
| [0800](0800-leaked-sockets-in-tests.md) | A test failed on another test's sockets |
| [0801](0801-hanging-test.md) | A test hung for over an hour |
| [0890](0890-cost-of-the-fixes.md) | 0890: What the bug fixes cost |
| [0891](0891-leads.md) | Suspected bugs that were not shown |
| [0973](0973-sanitizer-reports-in-tests.md) | Two C++ tests had undefined behavior |
| [1300](1300-audit-of-documented-limits.md) | Audit of the documented limits |
| [1329](1329-race-in-the-mock-registry.md) | A storage test raced on its mock catalog |
| [2406](2406-chains-too-small-to-fail.md) | The chains in CI could not show a stale plan |
| [2514](2514-tests-that-depended-on-timing.md) | Tests that depended on timing, or could not fail |
| [2590](2590-open-bugs-and-their-tests.md) | Open bugs and their tests |
| [3100](3100-audit-searched-a-restored-disk-too-early.md) | The audit searched a restored disk before its daemon had reached a coordinator |
| [3101](3101-audit-deleted-a-dataset-that-never-existed.md) | The fleet audit waited for the deletion of a dataset that never existed |
| [3102](3102-overlapping-notifications-in-the-log.md) | The log did not pair the two lines of overlapping notifications |
| [3227](3227-more-tests-of-open-bugs.md) | More tests of open bugs |
| [3104](3104-erasure-search-missed-moving-rows.md) | The erasure search could miss rows that moved between files |
