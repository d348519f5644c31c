# Listings that stay shared

## The problem

A machine's mounts share the listings that they inherit, each under the name of the earliest version of main that is known to have it. Two things ended that.

- Only a directory's last change was kept. Once main changed it again, older forks looked for it under another name. On 28 servers beside a busy main, a rollout that read 100 directories asked for 400 listings.
- A lease said only whether the branch had written at all. So after an agent's first edit, each later `tine run` listed all 300 directories of a test's tree again.

## What was chosen

Each answer about main's changes ends at some fork's cut, so the process keeps one **span** for each directory in each answer. A fork finds the last span that began before its cut, which no later answer changes.
Past 400,000 spans each directory's are joined into one, which is the old behaviour, for the forks that are open then.

A lease, and the taking of a branch by a local mount, now name the directories in which the branch has itself written or removed anything. The door finds them in the tree that it already caches, with one seek for each.
It says nothing past 4,096 directories, or to credentials that are limited to a path, since the hashes would confirm a guess at a hidden name.

| Option | Verdict |
|---|---|
| The client compares directories' times | An edit of a file does not change them. |
| A listing that is sent only if it is not inherited | Still a call for each directory. |
| The branch's own versions, from its shard | Decodes every record, at every lease. |

The mount begins its record of its own changes afresh as it asks for a lease. A change from before the door's look is in the answer, and a later one is in the record.

## A large directory in a local mount

To read one file of 100,000 listed them all. A directory of more than a page is now **sampled**: it has entries only for the names that were looked up, each from a call of its own or a sibling's listing.

It is listed whole before it is read, before any of its names changes, when SQLite looks for a journal there, and by a move that changes it. So all that follows a change of names still sees only whole directories.
Nothing tells its size, so at 128, 256, 512 samples and so on the mount tries a listing of as many pages as those have cost. A scan therefore costs a few times the listing at most.

To make one new file in such a directory still lists it. That would take absent names in the journal, and in each move's comparison.

The tests of local mounts, resets, rebases and kills were run once with every directory sampled at first (`TINE_LOW_THRESHOLDS=1`). Three failed, each because it relies on a threshold which that lowers.
