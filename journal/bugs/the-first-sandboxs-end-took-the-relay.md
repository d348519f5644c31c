# The first sandbox's end took every branch's relay

**How it showed.** A rollout in a PID namespace started the relay and ended. Other branches' clients were then refused.

**Found by.** The tester of the clients and connectors.

**Cause.** The relay's socket was named only by its user.

**Fix.** It is named by the sandbox too, as the mount process's is. Callers with the same hard limits still share one, since a relay for each would live for a week; such a limit can end it, and the next `tine env` starts it again.

**Test.** `test/bugs/core/C-the-first-sandboxs-end-takes-every-other-branchs-relay`.

**Cost.** A relay for each sandbox, on other ports.
