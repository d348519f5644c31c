"""Late reverts that put back too little, or overwrite."""
from verdicts import Verdicts

LANDED = {'k': 'late revert', 'merge': 7, 'merging': 1, 's': 10, 'e': 11, 'merged': True, 'before': {'1': 'a', '2': 'b'}, 'after': {'1': 'c', '3': 'd'},
          'later': {'1': 'c', '3': 'd', '4': 'e'}, 'overwritten': [], 'landed': True, 'conflicts': None, 'got': ['1 a', '2 b', '4 e']}
UNCHANGED = LANDED | {'landed': False, 'got': ['1 c', '3 d', '4 e']}


class Reverts(Verdicts):
    def test_it_puts_back_what_the_merge_replaced_and_nothing_else(self) -> None:
        self.expect([LANDED])
        for got in ['1 a', '4 e'], ['1 a', '2 b'], ['1 a', '2 b', '3 d', '4 e']:
            self.expect([LANDED | {'got': got}], 'state')

    def test_just_a_later_write_is_a_conflict(self) -> None:
        refused = UNCHANGED | {'conflicts': [{'Key': '{"id": "1"}'}]}
        self.expect([refused | {'overwritten': [1]}])
        self.expect([refused], 'conflict')
        self.expect([LANDED | {'overwritten': [1]}], 'conflict')

    def test_it_is_declined_only_once_it_is_no_longer_kept(self) -> None:
        declined = UNCHANGED | {'declined': 'merge 7 cannot be reverted'}
        self.expect([declined | {'e': 45}])
        self.expect([declined], 'revert')
