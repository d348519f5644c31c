# The first `git status`

## The problem

In a fresh fork `git status` makes a `LOOKUP` for each file. The kernel takes many names at once only in the answer to `READDIRPLUS`, and git lists
a directory after it has looked at the files. So somebody else has to list it first. The aim was three times a disk's time.

## Who lists, and what

Not the mount process: a thread that waits for its own process's answer cannot be killed. A helper process does, with eight threads.

Listing the whole tree ahead would load the kernel with `node_modules` and whatever else git ignores, in every fork. So a directory is listed when a
scan comes to its first file, and that `LOOKUP` waits for the helper.

The kernel stamps such names with the epoch in which it links them, which is after the answer. A lease that ended in between would leave
them valid for ever. That is why only the helper is given names: it reports when its call has returned. If a lease ends first, no directory's
guard is passed until it has, and the epoch has moved again. A helper that takes two seconds is killed.

## Figures

Go's `src` in git, 11,478 files in 1,330 directories, each run in a new fork whose listings a sibling had fetched. At least five runs each, by turns, on 32 cores at a load
of 60 to 100. The disk took 43 to 81 ms.

| | ms | `LOOKUP`s |
|---|---|---|
| No helper | 416 to 595 | 13,200 |
| Directories of five files or more | 371 to 443 | 4,200 |
| The same, and the scan does not wait for the helper | 347 to 555 | 6,200 |
| Every directory | 265 to 435 | 3,500 |
| The same, and the helper renews the directory's attributes (kept) | 246 to 402 | |
| That, on all processors | 351 to 415 | |

That is about five times the disk's, from seven to nine, and misses the aim. With 30,000 files, 25 to a directory, `BenchmarkRepository` gave 8.8 times in a first fork and 7.1
in its sibling, in one run. What remains is about six requests for each directory, answered one after another, and git's own search
of each for `.gitignore`. We had expected small directories not to be worth an errand, but the helper lists them in parallel, and git does not.
