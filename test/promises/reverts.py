"""Judges the record of reverts.go, by docs/merging.md, "Revert"."""
import json
from collections import Counter
from collections.abc import Callable, Iterator

from faults import Event
from habits import KEPT_SECONDS


def breaches(e: Event) -> Iterator[tuple[str, str]]:
    before, after, want = e['before'], e['after'], e['later']
    if not e['merged']:
        yield 'conflict', 'a merge was refused though main had not changed its rows'
        return
    if 'declined' in e:
        if e['e'] - e['merging'] < KEPT_SECONDS - 1 or 'cannot be reverted' not in e['declined']:
            yield 'revert', f"main declined a revert: {e['declined']}"
    elif (reported := [int(json.loads(c['Key'])['id']) for c in e['conflicts'] or []]) != e['overwritten'] or e['landed'] == bool(reported):
        yield 'conflict', f"main had written {e['overwritten']} again, and the revert " + ('landed' if e['landed'] else f'reported {reported}')
    if e['landed']:
        want = want | {key: before.get(key) for key in {*before, *after} if before.get(key) != after.get(key)}
    if wrong := {f'{key} {value}' for key, value in want.items() if value} ^ {*e['got']}:
        yield 'state', f"after a revert that {'landed' if e['landed'] else 'did not land'}, main has or lacks {sorted(wrong)[:6]}"


def judge_reverts(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    for e in of['late revert']:
        n['late reverts: ' + ('landed' if e['landed'] else 'expired' if 'declined' in e else 'refused')] += 1
        for promise, why in breaches(e):
            broke(promise, e, why)
