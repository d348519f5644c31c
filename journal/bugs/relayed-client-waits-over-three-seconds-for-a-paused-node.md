# A relayed client waited over three seconds for a paused node

**Showed.** Twelve waits were 2.6 to 3.1 s, where 3 s is promised.

**Found by.** The promise check.

**Cause.** The relay's grace of two seconds, its pause between probes and two head starts add up to that. Reading showed a second way: a client that came before the verdict dialed the frozen door for a full three seconds.

**Fix.** The grace is 1.5 s and the pause 0.25 s. A door has 2.1 s for a probe, which is more than the other nodes give it, and longer when its rivals are slow too.
A new client waits a second for one door, and then the next is dialed as well. Twelve waits were 2.1 to 2.3 s, at a load of 75 to 87.

The promise check then still found 3.2 s for a node that is cut off, which hangs up after two seconds and was given both head starts. Such a door is now left once a rival has answered and it has hung up twice, 0.2 s apart.
In 15 such faults at a load of 60 to 110, no relayed client waited over 2.5 s.

**Test.** `test/bugs/core/D-relayed-client-waits-over-three-seconds-for-a-paused-node` and `TestANewClientDoesNotWaitOutAFrozenDoor`.

**Cost.** Twice as many probes. A node that stalls for 2.1 to 2.6 s while another answers now loses its relayed sessions. A limit of 1.6 s once did that to a healthy node at a load of 150.

**Tried afterwards.** Nine idle relayed sessions outlasted 20 pauses: of one or two nodes for up to 1.7 s, of all for up to 6 s, and of the database for up to 5 s. So did 24 busy ones a minute with no fault, at a load that reached 190.
