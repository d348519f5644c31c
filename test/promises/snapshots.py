"""By docs/merging.md, a merge of a snapshot into a branch that has it in its past lands nothing, and has no conflict."""
import math
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

Event = dict[str, Any]


def without_merges_of_the_past(events: list[Event], broke: Callable[[str, Event, str], None], n: Counter[str]) -> Iterator[Event]:
    """Demands that answer, and yields the other events. The webs' judge then sees no such merge, and so allows it no effect."""
    pasts: dict[str, dict[str, float]] = {'main': {'main': math.inf}}  # by branch, until when it has each ancestor
    instants: dict[str, tuple[str, float]] = {}  # by snapshot
    for at, e in enumerate(events):
        if e['k'] in ('web fork', 'part fork'):
            pasts[e['on']] = pasts[e['from']] | {e['from']: at, e['on']: math.inf}
            if e.get('snapshot'):
                instants[e['on']] = instants.get(e['from'], (e['from'], at))
        elif e['k'] in ('web merge', 'part merge') and e['from'] in instants and 'declined' not in e:
            of, taken = instants[e['from']]
            if pasts[e['on']].get(of, -1) >= taken:
                n['webs: merges of a snapshot from the target\'s past'] += 1
                if e['conflicts'] or e['landed'] and not e['dry']:
                    broke('past', e, f"a merge of {e['from']}, which it has in its past, landed or had conflicts")
                continue
        yield e
