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


def sync(directory: Tree, status: int = 0, said: str = '', force: str = '') -> list[Event]:
    return step('sync', directory=directory, force=force) + step('synced', directory=directory, status=status, said=said)


START = other('f0', 'old') + other('f1', 'old') + step('made', directory=OLD) + read(OLD, 'start')
RESET, REBASE = step('reset', snapshot='start'), step('rebase', conflicts=[])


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

    def test_a_forced_sync_sends_again_what_a_reset_took_back(self) -> None:
        self.ends(sync(NEW) + RESET + sync(NEW, force='--reapply'), [NEW], OLD)

    def test_a_sync_is_refused_after_a_move_until_one_that_was_forced_has_landed(self) -> None:
        refused = sync(NEW, 1, '--reapply')
        for move in RESET, REBASE:
            self.ends(move + refused + refused, [OLD], NEW)
            self.ends(move + sync(OLD, force='--reapply') + sync(NEW), [NEW], OLD)
            self.expect(START + move + sync(NEW), 'sync')
            self.expect(START + move + sync(OLD), 'sync')
            self.expect(START + move + refused + sync(NEW), 'sync')
            self.expect(START + move + sync(NEW, KILLED, force='--reapply') + read(OLD) + sync(OLD, 1, '--reapply') + sync(NEW), 'sync')
            self.expect(START + move + other('f0', 'theirs') + sync(NEW, 1, '--overwrite', '--reapply') + sync(OLD), 'sync')
            self.expect(START + move + sync(NEW, 1, '--reapply', '--reapply'), 'sync')
            self.expect(START + move + sync(NEW, force='--reapply') + refused, 'sync')
        self.expect(START + refused, 'sync')

    def test_a_sync_that_a_rebase_meets_lands_or_is_refused_and_not_both(self) -> None:
        begun, succeeded = sync(NEW)
        self.ends([begun, *REBASE, succeeded], [NEW], OLD)
        self.ends([begun, *REBASE, sync(NEW, 1, '--reapply')[1]], [OLD], NEW)

    def test_a_killed_sync_does_not_land_after_a_move(self) -> None:
        self.ends(sync(NEW, KILLED) + RESET, [OLD], NEW)

    def test_a_sync_leaves_the_directory_alone(self) -> None:
        self.expect(START + RESET + sync(NEW)[:1] + sync(OLD, 1, '--reapply')[1:], 'sync')

    def test_a_repeat_does_not_undo_a_later_change(self) -> None:
        self.ends(sync(NEW, KILLED) + read(NEW) + other('f0', 'old') + sync(NEW), [NEW | {'f0': 'old'}], NEW)

    def test_a_refusal_sends_nothing(self) -> None:
        self.ends(other('f0', 'theirs') + sync(NEW, 1, '--overwrite'), [OLD | {'f0': 'theirs'}], NEW | {'f0': 'theirs'})

    def test_a_sync_is_refused_just_if_both_changed_a_path(self) -> None:
        self.expect(START + other('f0', 'theirs') + sync(NEW), 'sync')
        self.expect(START + other('f2', 'theirs') + sync(NEW, 1, '--overwrite'), 'sync')
        self.expect(START + sync(NEW, 1, 'sync again'), 'sync')

    def test_a_removal_after_a_reset_is_unseen_though_the_checkout_once_made_it_too(self) -> None:
        again = OLD | {'f0': 'new'}
        steps = sync({'f1': 'old'}) + sync(again) + RESET + other('f0', '')
        self.ends(steps + sync(again, 1, '--overwrite', '--reapply'), [{'f1': 'old'}], again)
        self.expect(START + steps + sync(again, force='--reapply'), 'sync')

    def test_a_killed_removal_does_not_make_anothers_seen(self) -> None:
        self.expect(START + sync({'f1': 'old'}, KILLED) + read(OLD) + other('f0', '') + sync(NEW), 'sync')

    def test_an_edit_after_a_reset_is_unseen(self) -> None:
        self.expect(START + sync({'f1': 'old'}) + RESET + other('f0', 'theirs') + sync(NEW, force='--reapply'), 'sync')
