"""Bugs of syncs that the judge must see. Each was one of a release's, or of a fix's."""
from typing import Any

from checkouts import KILLED, Tree
from faults import Event
from verdicts import Verdicts

OLD, NEW = {'f0': 'old', 'f1': 'old'}, {'f0': 'new', 'f1': 'new'}


def step(kind: str, **rest: Any) -> list[Event]:
    return [{'k': 'checkout ' + kind, 'on': 'work'} | rest]


def other(path: str, value: str) -> list[Event]:
    return step('intrusion', path=path, value=value, absent=False)


def read(got: Tree, snapshot: str = 'later') -> list[Event]:
    return step('read', got=got, snapshot=snapshot)


def sync(directory: Tree, status: int = 0, said: str = '') -> list[Event]:
    return step('sync', directory=directory, overwrite=False) + step('synced', status=status, said=said)


START = other('f0', 'old') + other('f1', 'old') + step('made', directory=OLD) + read(OLD, 'start')


class Checkouts(Verdicts):
    def ends(self, steps: list[Event], right: list[Tree], wrong: Tree) -> None:
        for tree in right:
            self.expect(START + steps + read(tree))
        self.expect(START + steps + read(wrong), 'sync')

    def test_a_sync_sends_every_change(self) -> None:
        self.ends(sync(NEW), [NEW], NEW | {'f1': 'old'})

    def test_a_killed_sync_lands_whole_or_not_at_all(self) -> None:
        self.ends(sync(NEW, KILLED) + read(OLD), [OLD, NEW], NEW | {'f1': 'old'})

    def test_a_killed_sync_does_not_land_after_the_next(self) -> None:
        self.ends(sync(NEW, KILLED) + sync(OLD) + read(OLD), [OLD], NEW)

    def test_a_sync_sends_again_what_a_reset_took_back(self) -> None:
        self.ends(sync(NEW) + step('reset', snapshot='start') + sync(NEW), [NEW], OLD)

    def test_a_repeat_does_not_undo_a_later_change(self) -> None:
        self.ends(sync(NEW, KILLED) + read(NEW) + other('f0', 'old') + sync(NEW), [NEW | {'f0': 'old'}], NEW)

    def test_a_refusal_sends_nothing(self) -> None:
        self.ends(other('f0', 'theirs') + sync(NEW, 1, '--overwrite'), [OLD | {'f0': 'theirs'}], NEW | {'f0': 'theirs'})

    def test_a_sync_is_refused_just_if_both_changed_a_path(self) -> None:
        self.expect(START + other('f0', 'theirs') + sync(NEW), 'sync')
        self.expect(START + other('f2', 'theirs') + sync(NEW, 1, '--overwrite'), 'sync')
        self.expect(START + sync(NEW, 1, 'sync again'), 'sync')

    def test_a_removal_that_both_made_is_no_unseen_change_after_a_reset(self) -> None:
        gone, again = {'f1': 'old'}, OLD | {'f0': 'new'}
        removed, back = other('f0', '') + read(gone), step('reset', snapshot='later')
        self.ends(removed + sync(gone) + back + sync(again), [again], gone)
        self.expect(START + removed + back + sync(again), 'sync')
        self.expect(START + removed + other('f1', 'theirs') + sync({'f1': 'new'}, 1, '--overwrite') + back + sync(again), 'sync')

    def test_only_a_sync_that_landed_makes_a_removal_seen(self) -> None:
        self.expect(START + sync({'f1': 'old'}, KILLED) + read(OLD) + other('f0', '') + sync(NEW), 'sync')

    def test_an_edit_after_a_reset_is_unseen(self) -> None:
        self.expect(START + sync({'f1': 'old'}) + step('reset', snapshot='start') + other('f0', 'theirs') + sync(NEW), 'sync')
