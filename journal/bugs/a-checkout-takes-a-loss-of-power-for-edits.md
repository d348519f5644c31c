# A checkout would take a loss of power for edits

**How it showed.** Only by reading: no power was cut. A checkout's state was synced to its disk, and its files were not. One that came back empty or missing would have been sent as a change, over the branch's good copy.

**Found by.** A model, reading the checkout.

**Cause.** The state outlasted what it described.

**Fix.** A checkout syncs each file and directory that it makes before it saves its state. A sync does the same for each path that it sends, and its directory.

**Test.** `TestWhatACheckoutRemembersIsOnItsDiskFirst` in `test/sandbox`, which traces the calls.

**Cost.** Writing 10,000 files of 5 kB from 16 threads took 1.9 s with a sync of each, and 0.9 s with none, in one run on ext4 at a load of 40. One `syncfs` took 2.9 s, since it waits for other programs' data too.
