# Nested lists took a node past its memory on the file door

**How it showed.** A call of 29 MB with a fork's credentials, of 200 changes with 130,000 writes each, took a node with a budget of 512 MiB to 1,117.

**Found by.** Those who fixed and tested the known bugs. Which of them was not recorded.

**Cause.** The limit was on each list by itself.

**Fix.** The elements of all of a call's lists are counted before it is decoded (`codec.Elements`). A call may have 2,097,152. A branch's calls in progress share 262,144, unless one is alone or has only 64; past that they are told "busy".

**Test.** `test/bugs/guards/C-nested-lists-take-gigabytes-on-the-file-door`; `TestElementsAreCountedAtEveryDepth`

**Cost.** One pass over each call's headers. The bound is for each branch, so the credentials of many still add up. A bound for the whole door was written first, and dropped: one branch could have kept every other's large commits out with half a megabyte.
