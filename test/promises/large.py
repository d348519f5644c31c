"""Judges the record of large.go, by docs/schema-changes.md, "Large tables", and docs/row-hosts.md."""
from collections import Counter
from collections.abc import Callable, Iterator

from faults import Event, meets

UPDATED_ROWS = 6000
INDEX = ['codes']


def breaches(e: Event) -> Iterator[tuple[str, str]]:
    merge = e['merge']
    landed = merge['out'] == 'yes'

    def may_see(call: Event) -> set[bool]:
        """Whether the merge had landed, at some instant of a call."""
        return {landed and merge['s'] < call['e'], landed and merge['e'] < call['s']}

    if landed == e['duplicated']:
        yield 'ahead', 'a unique index landed beside a duplicate' if landed else f"a unique index was refused, though there was no duplicate: {merge['conflicts']}"
    for write in [write for write in e['tries'] if write['rejected'] not in may_see(write)][:1]:
        yield 'ahead', f"at {write['s']:.3f} a duplicate was " + ('rejected before the index had landed' if write['rejected'] else 'accepted after the index had landed')
    if e['left'] != INDEX * landed:
        yield 'ahead', f"a minute after the merge, main has the indexes {e['left']}"
    for fork in e['forks']:
        if fork['indexes'] not in [INDEX * seen for seen in may_see(fork)]:
            yield 'ahead', f"{fork['on']} has the indexes {fork['indexes']}"
        least, most = sum(u['e'] < fork['s'] for u in e['updates']), sum(u['s'] < fork['e'] for u in e['updates'])
        if fork['rounds'] not in [[f'{UPDATED_ROWS} of {rounds}'] for rounds in range(least, most + 1)]:
            yield 'behind', f"{fork['on']} should show {least} to {most} whole updates, and has {fork['rounds']}"


def judge_large(of: dict[str, list[Event]], broke: Callable[[str, Event, str], None], n: Counter[str]) -> None:
    for e in of['large']:
        n['large tables: indexes ' + ('refused' if e['merge']['out'] == 'no' else 'landed')] += 1
        n['large tables: forks read'] += len(e['forks'])
        n['large tables: duplicates that race a merge'] += sum(meets(write, [e['merge']]) for write in e['tries'])
        for promise, why in breaches(e):
            broke(promise, e, why)
