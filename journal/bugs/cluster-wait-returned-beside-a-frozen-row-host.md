# `cluster wait` returned beside a frozen row host

**Found by** an independent test (a model's).

**Cause.** It asked whether the last probe had failed, and a probe waits 12 s. The manifest has the host as unwell after 3.

**Fix.** It also waits while a host in service is unwell.

**Test.** `operating/D-cluster-wait-returns-while-a-row-host-is-frozen`.
