# A file renamed over a busy one left the real tree

**Showed.** After `mv draft final` through Tine, while another process had the real `final` open for writing, write-back removed the real `draft`. Its contents were only under `.tine/`.

**Found by.** The tester of the operator's tools.

**Cause.** Only a failed write to a free path held back the old path, so that no two could wait for each other.

**Fix.** A failed replacement now holds back removals too. Nothing waits for those.

**Test.** `test/bugs/operating/D-a-file-renamed-over-a-busy-one-leaves-the-real-tree`

**Cost.** The old path stays, and is listed, for as long as the new one cannot be written.

**What is left.** It holds back no other replacement, as when [files swap names](files-that-swap-names-leave-one-at-no-real-path-for-a-moment.md).
