# Decisions: reviews and audits

| Entry | Subject | Replaced by |
|---|---|---|
| [0095](0095-promise-audit.md) | A second audit of the promises | |
| [0096](0096-library-contracts.md) | Stored fixtures, and the code against its libraries' contracts | |
| [0097](0097-structure-review.md) | Structure review | |
| [0115](0115-review-of-test-changes.md) | Review of changes to existing tests | |
| [0116](0116-final-checks.md) | The checker's last runs, concurrent jobs and a slow site | |
| [0118](0118-library-contracts-again.md) | The code against its libraries' contracts, a second time | |
| [0120](0120-outside-the-checkout.md) | Structure, and runs outside the checkout | |
| [0146](0146-review-of-version-3.md) | Review of algorithm version 3 | |
| [0148](0148-audit-of-version-3.md) | The audit of version 3 | [0264](../testing/0264-the-encodings-rule.md), in part |
| [0300](0300-audit-of-partitions-and-replicas.md) | The audit of partitions, purges, replicas and the row cache | |
| [0330](0330-upgrade-check.md) | The upgrade from 0.1.0, and each feature's time | |
| [0360](0360-sanitizers-and-fuzzers.md) | Sanitizers and fuzzers after the redesign | |
| [0370](0370-one-host-measurements.md) | Measurements on one host | |
| [2260](2260-review-of-test-changes-again.md) | Review of changes to existing tests, a second time | |
| [2515](2515-promises-of-the-new-parts.md) | The promises of copies, connectors and dataset commands |
