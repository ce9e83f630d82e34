# An isolated leader kept its lease

**Found by** an independent test of the core. The leader lost every relay after one region had answered the current step. The standby
reached both, yet never took over, and the job was refused at its site timeout.

**Cause.** The leader probed only once its last call to every relay had failed. It does not call a region that has answered the step.

**Fix.** It probes once calls have been failing for 5 s without an answer from any relay. While one region is down and a job waits for it, that
costs one probe of each relay every 5 s. An idle cluster with a reachable relay still sends nothing.

**Test.** `FleetMonitorTest.IsolationIsFoundAlthoughTheLastCallToOneRelayWasAnswered`.
