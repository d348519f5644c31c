"""The damage that corrupt.py does to the record of limits.go."""
from collections.abc import Callable

from moves import Event


def to_first(kind: str, damage: Callable[[Event], object]) -> Callable[[list[Event]], object]:
    return lambda events: damage(next(e for e in events if e['k'] == kind))


def makes_forks(more: int) -> Callable[[Event], None]:
    """Leaves the list and the token's counts in agreement with what was made."""
    def damage(e: Event) -> None:
        e['made'] = [f'fork{i}' for i in range(len(e['made']) + more)]
        e['live'] = e['held'] + e['made']
        e['counted']['branches'] += more
        e['counted']['reserved_bytes'] += more * e['each']
    return damage


CORRUPTIONS = [
    ('token_passes_its_limit', to_first('allowance', makes_forks(1)), 'limit'),
    ('token_loses_a_share', to_first('allowance', makes_forks(-1)), 'limit'),
    ('refused_fork_is_made', to_first('allowance', lambda e: e['live'].append('refused')), 'limit'),
    ('token_is_miscounted', to_first('allowance', lambda e: e['counted'].update(reserved_bytes=0)), 'limit'),
    ('fork_outlives_its_tokens_branch', to_first('allowance ended', lambda e: e['live'].append('orphan')), 'limit'),
    ('listing_crosses_the_boundary', to_first('boundary', lambda e: e['got'].append('hidden')), 'boundary'),
]
