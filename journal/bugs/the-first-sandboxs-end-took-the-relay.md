# The first sandbox's end took every branch's relay

**How it showed.** A rollout in a PID namespace started the relay and ended. Other branches' clients were then refused.

**Found by.** The tester of the clients and connectors.

**Cause.** The relay's socket was named only by its user.

**Fix.** It is named by the PID namespace and the hard limits too. The first fix added the control group, as for the mount process. The tester of that fix showed that the hundredth sandbox then found no port, and that a group which nobody kills would keep its relay for a week. So the group is left out, and can still take a relay with it; and a relay whose usual ports are taken uses any. Callers with the same hard limits still share one, since a relay for each would live for a week; such a limit can end it, and the next `tine env` starts it again.

**Test.** `test/bugs/core/C-the-first-sandboxs-end-takes-every-other-branchs-relay`, and `C-a-hundred-sandboxes-use-up-the-relays-ports`.

**Cost.** A relay for each sandbox, on other ports.

**Tried afterwards.** Its case failed before the fix, and passed with it on a busy machine. As first written, the fix caused a new bug: all relays tried the same 100 ports, so the hundredth sandbox on a machine got no environment. Relays started in user namespaces also outlived their callers, one for each. Once that was mended, 110 sandboxes each got one.

**Open case.** `test/bugs/core/C-the-relay-ends-with-the-control-group-that-started-it`.
