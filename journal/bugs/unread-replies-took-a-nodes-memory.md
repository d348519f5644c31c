# Unread replies took a node's memory

**Showed.** 100 file calls over HTTP, whose replies of 8 MB nobody read, took a node far past its budget of 256 MiB for five minutes.

**Found by.** An independent test (a model's).

**Cause.** The file door counted calls as they arrived, and not their replies. Framed connections had a bound of 128 MiB each, and whole files over HTTP one for each branch. Nothing bounded the sums.

**Fix.** All three count against an eighth of `memory_bytes` (`rpc/transit.go`). Past that, a client that has made no progress for 2 s is dropped.
Until there is room, a call's reply of over 64 KiB is dropped too, which its client repeats, and a whole file waits for its next piece.

**A first fix was wrong.** It timed a whole piece of 2 MiB, and so cut off uploads that went steadily at under 1 MB/s, as an independent test (a model's) found.
It now times each read, and each 256 KiB of a write. Whole files get three quarters of the room, so that slow ones leave some for calls, and may stall for 15 s.

**Test.** `test/bugs/scale/D-uploads-at-a-steady-pace-*`, `test/bugs/scale/C-unread-replies-to-file-calls-over-http-take-a-nodes-memory`, and `TestUnreadRepliesAreBoundedAndTheirCallersGiveWay`.

**Cost.** A lock and an atomic sum for each reply. One who keeps filling that room delays others' large reads, for as long as it reads at that pace.
