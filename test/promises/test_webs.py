"""Bugs of merges, reverts and diffs that the judge must see."""
from typing import Any, Self

import corrupt
from faults import Event
from verdicts import Verdicts

Cells = dict[str, str]
ROW = {'r0': '0|-|-|-'}
TREE, RENAME, REMOVAL = {'f/d': 'dir', 'f/d/0': 'a|b|c'}, {'f/new': 'dir', 'f/new/0': 'a|b|c'}, {'f/d': '', 'f/d/0': ''}


class Script(list[Event]):
    """A web whose root has some cells, a fork `target`, and a fork of that, `source`."""

    def __init__(self, cells: Cells) -> None:
        self.fork('root', 'main').set('root', cells).fork('target', 'root').fork('source', 'target')

    def add(self, kind: str, on: str, **rest: Any) -> Self:
        self.append({'k': 'web ' + kind, 'web': 0, 'on': on} | rest)
        return self

    def fork(self, name: str, parent: str) -> Self:
        return self.add('fork', name, **{'from': parent})

    def set(self, on: str, cells: Cells, unsure: bool = False) -> Self:
        return self.add('set', on, cells=cells, unsure=unsure)

    def read(self, cells: Cells, on: str = 'target') -> Self:
        return self.add('read', on, got=cells)

    def land(self, kind: str, on: str, conflict: str = '', said: str = '', why: str = 'both_changed', **rest: Any) -> Self:
        conflicts = [{'cell': conflict, 'kind': why, 'said': said}] * bool(conflict)
        return self.add(kind, on, id=len(self), dry=False, landed=not conflict and 'declined' not in rest, conflicts=conflicts, **rest)

    def merge(self, source: str = 'source', into: str = 'target', combine: bool = False, **rest: Any) -> Self:
        return self.land('merge', into, combine=combine, **{'from': source}, **rest)

    def revert(self, on: str = 'target', **rest: Any) -> Self:
        return self.land('revert', on, merge=max(e['id'] for e in self if e['on'] == on and e.get('landed')), **rest)

    def diff(self, got: dict[str, list[list[str]]]) -> Self:
        return self.add('diff', 'target', against='root', got=got)


class Webs(Verdicts):
    def test_planted_webs(self) -> None:
        for name, plant, promise in corrupt.PLANTED:
            with self.subTest(name):
                plant(events := [])
                self.expect(events, promise)

    def test_a_choice_for_a_rename_is_about_its_new_name(self) -> None:
        def web() -> Script:
            script = Script(TREE).set('target', RENAME | REMOVAL).set('source', REMOVAL)
            return script.merge(choices={'f/d': 'ours'}, renamed={'f/d': {'ours': '', 'theirs': 'f/new'}})
        self.expect(web().read({}))
        self.expect(web().read(RENAME), 'state')

    def test_choices_break_the_tree_only_if_they_keep_an_entry_and_reject_its_directory(self) -> None:
        renamed = {'f/d': {'ours': '', 'theirs': 'f/new'}, 'f/d/0': {'ours': '', 'theirs': 'f/new/0'}}
        for entry, broken in ('theirs', []), ('ours', ['conflict']):
            script = Script(TREE).set('target', RENAME | REMOVAL).set('source', REMOVAL)
            self.expect(script.merge(choices={'f/d': 'ours', 'f/d/0': entry}, renamed=renamed, conflict='f/new', why='tree_shape'), *broken)

    def test_a_choice_for_a_rename_has_not_written_the_old_name(self) -> None:
        def web() -> Script:
            script = Script(TREE).set('target', RENAME | REMOVAL).set('source', REMOVAL)
            return script.merge(choices={'f/d': 'ours'}, renamed={'f/d': {'ours': '', 'theirs': 'f/new'}}).read({}).set('target', {'f/d': 'dir'})
        self.expect(web().revert().read(RENAME | {'f/d': 'dir'}))
        self.expect(web().revert().read(RENAME), 'state')
        self.expect(web().revert(conflict='f/d'), 'conflict')

    def test_the_rest_of_a_row_lands_after_a_join_that_left_it_out(self) -> None:
        def web() -> Script:
            script = Script(ROW).set('source', {'r0': '0|a|-|-'}).fork('child', 'source').set('child', {'r0': '0|a|-|c'})
            return script.merge('child', combine=True, since='source').read({'r0': '0|-|-|c'})
        self.expect(web().merge('child', combine=True).read({'r0': '0|a|-|c'}))
        self.expect(web().merge('child', combine=True).read({'r0': '0|-|-|c'}), 'state')
        self.expect(web().set('target', {'r0': '0|-|-|d'}).merge('child', combine=True), 'conflict')

    def test_a_diff_may_omit_only_what_the_ancestor_had_left_out_when_it_was_taken(self) -> None:
        def web() -> Script:
            return Script({'o0': 'a|b|c'}).set('source', {'o0': 'a|b|x'})
        def empty_diff(script: Script) -> Script:
            return script.add('diff', 'source', against='root', got={})
        def left_out(script: Script) -> Script:
            return script.merge('source', 'root', exclude=['o'])
        self.expect(empty_diff(left_out(web()).merge('root', 'source').merge('source', 'root', choices={'o0': 'ours'})))
        self.expect(empty_diff(left_out(web().merge('root', 'source'))), 'diff')
        for script, broken in (left_out(web()).merge('root', 'source'), []), (left_out(web().merge('root', 'source')), ['diff']), (left_out(web()), ['diff']):
            self.expect(script.fork('child', 'source').add('diff', 'child', against='root', got={}), *broken)

    def test_a_reverts_choice_for_a_rename_is_about_its_new_name(self) -> None:
        for side, right, wrong in ('ours', {}, RENAME), ('theirs', RENAME, {}):
            for got, broken in (right, []), (wrong, ['state']):
                script = Script({}).set('source', TREE).merge().set('target', RENAME | REMOVAL)
                self.expect(script.revert(choices={'f/d': side}, renamed={'f/d': {'ours': '', 'theirs': 'f/new'}}).read(got), *broken)

    def test_a_choice_for_a_directory_removes_nothing_unseen_or_kept(self) -> None:
        def lands(later: Cells, choices: Cells) -> list[Script]:
            settled = {'choices': choices, 'renamed': {old: {'ours': '', 'theirs': old.replace('f/d', 'f/new')} for old in choices}}
            merge = Script(TREE).set('source', REMOVAL).set('target', RENAME | REMOVAL).set('target', later).merge(**settled)
            revert = Script({}).set('source', TREE).merge().set('target', RENAME | REMOVAL).set('target', later).revert(**settled)
            return [merge.read({}), revert.read({})]
        edit, addition = {'f/new/0': 'x|b|c'}, {'f/new/1': 'x|y|z'}
        for later, entry, broken in (edit, {'f/d/0': 'ours'}, []), (edit, {}, ['state']), (addition, {}, ['state']), ({}, {'f/d/0': 'theirs'}, ['state']):
            for script in lands(later, {'f/d': 'ours'} | entry):
                self.expect(script, *broken)

    def test_a_columns_place_excuses_no_other_conflict(self) -> None:
        script = Script({}).set('main', {'sc0': 'v'}).fork('work', 'main').set('work', {'sc0': ''}).merge('work', 'main').set('main', {'sc1': 'v'})
        script.revert('main', conflict='sc*', said='a column cannot come back in its old place')
        script[-1]['conflicts'].append({'cell': 'sc*', 'kind': 'both_changed', 'said': 'both changed the table'})
        self.expect(script, 'conflict')

    def test_a_path_that_has_a_choice_does_not_conflict_again(self) -> None:
        def web() -> Script:
            return Script(TREE).set('target', RENAME | REMOVAL).set('source', REMOVAL)
        conflict = {'conflict': 'f/d/0', 'said': 'the source removed it, and the target renamed it to "new/0"'}
        self.expect(web().merge(**conflict))
        self.expect(web().merge(choices={'f/d/0': 'ours'}, **conflict), 'conflict')

    def test_a_rename_against_a_removal_must_conflict(self) -> None:
        for mover, other in ('source', 'target'), ('target', 'source'):
            for conflict, broken in ('f/d', []), ('', ['conflict']):
                self.expect(Script(TREE).set(mover, RENAME | REMOVAL).set(other, REMOVAL).merge(conflict=conflict), *broken)

    def test_theirs_keeps_both_halves_of_a_rename_out(self) -> None:
        edit = {'f/d/0': 'a|b|x'}
        def web() -> Script:
            return Script(TREE).set('source', RENAME | REMOVAL).set('source', {'f/d': 'dir'}).set('target', edit).merge(choices={'f/d/0': 'theirs'})
        self.expect(web().read(TREE | edit | {'f/new': 'dir'}))
        self.expect(web().read(TREE | edit | RENAME), 'state')

    def test_a_rename_of_either_of_two_bases_is_a_rename(self) -> None:
        for mine, other in ('x|b|c', 'a|b|y'), ('a|b|y', 'x|b|c'):
            for longer in 'source', 'target':
                for got, broken in ({}, []), ({'f/1': mine}, ['state']):
                    script = Script({'f/0': 'a|b|c'}).set(longer, {'f/0': 'a|z|c'}).set('source', {'f/0': mine}).set('target', {'f/0': other}).fork('copy', 'source')
                    script.merge('target', 'source', choices={'f/0': 'theirs'}).merge('copy', choices={'f/0': 'theirs'})
                    self.expect(script.set('source', {'f/0': '', 'f/1': mine}).merge(choices={'f/0': 'theirs'}).read({'f/0': other} | got), *broken)

    def test_theirs_asks_only_about_a_row_that_may_be_the_other_half_of_a_change_of_key(self) -> None:
        said = "the source may have changed a row's key between this and one that a choice leaves out"
        for added, side, why, broken in [({'r1': ROW['r0']}, 'theirs', said, []), ({'r1': '0|x|y|z'}, 'theirs', said, ['conflict']), ({'g1': ROW['r0']}, 'theirs', said, ['conflict']),
                                         ({'r1': ROW['r0']}, 'ours', said, ['conflict']), ({'r1': ROW['r0']}, 'theirs', '', ['conflict']), ({'r2': ''}, 'theirs', said, ['conflict'])]:
            script = Script(ROW | {'r2': ROW['r0']}).set('source', {'r0': ''} | added).set('target', ROW)
            self.expect(script.merge(choices={'r0': side}, conflict=min(added), said=why), *broken)

    def test_a_branch_reverts_only_its_descendants_work(self) -> None:
        def web() -> Script:
            return Script({}).fork('sibling', 'root').fork('child', 'source').set('child', {'o0': 'a|b|c'})
        declined = 'revert: 422 merge 1 brought "target" the work of a branch that does not descend from it'
        foreign = [lambda: web().merge('root'), lambda: web().merge('sibling'), lambda: web().merge('root', 'child').merge('child'),
                   lambda: web().merge('sibling', 'source').merge(), lambda: web().merge('root', exclude=['o'])]
        for script in foreign:
            self.expect(script().revert(declined=declined))
            self.expect(script().revert(), 'revert')
            self.expect(script().revert(declined='revert: 422 not supported'), 'revert')
        self.expect(web().merge('root', 'child').merge('child').revert(declined=declined).read({}), 'state')
        own = [lambda: web().merge('child'), lambda: web().merge('child').revert(), lambda: web().merge('root', 'child').merge('root').merge('child')]
        for script in own:
            self.expect(script().revert())
            self.expect(script().revert(declined=declined), 'once')
        self.expect(web().merge('sibling', 'main').revert('main'))
        self.expect(web().merge('sibling', 'main').revert('main', declined=declined), 'once')

    def test_a_column_loses_its_place_only_if_its_table_has_changed(self) -> None:
        for later, broken in ({'sc1': 'v'}, []), ({'st1': 'v'}, ['conflict']):
            script = Script({}).set('main', {'sc0': 'v'}).fork('work', 'main').set('work', {'sc0': ''}).merge('work', 'main').set('main', later)
            self.expect(script.revert('main', conflict='sc*', said='a column cannot come back in its old place'), *broken)

    def test_a_row_is_not_joined_with_one_that_took_its_key(self) -> None:
        def web() -> Script:
            return Script(ROW).set('source', {'r0': ''}).set('source', {'r0': '0|a|b|c'}).set('target', {'r0': '1|-|-|-'})
        self.expect(web().merge(combine=True, conflict='r0'))
        self.expect(web().merge(combine=True).read({'r0': '1|a|b|c'}), 'conflict')

    def test_two_inserted_rows_need_no_join_whatever_was_chosen(self) -> None:
        def web(inherited: Cells) -> Script:
            script = Script(inherited).set('source', {'r0': '0|a|-|-'}).set('target', {'r0': '0|-|-|c'}).merge(choices={'r0': 'theirs'})
            return script.fork('child', 'source').set('child', {'r0': '0|a|b|-'}).merge('child', 'source').revert('source')
        self.expect(web({}).merge(combine=True, conflict='r0'))
        self.expect(web(ROW).merge(combine=True, conflict='r0'), 'join')

    def test_only_what_the_manual_lists_may_be_unsupported(self) -> None:
        declined = 'revert: 422 the merge dropped part of a table, which a revert cannot bring back'
        self.expect(Script({'sc0': 'v'}).set('source', {'sc0': ''}).merge().revert(declined=declined))
        self.expect(Script({}).set('source', {'sc0': 'v'}).merge().revert(declined=declined), 'once')
        self.expect(Script(ROW).merge(declined='merge: 422 not supported'), 'once')
        self.expect([{'k': 'migration', 'table': 'm', 'what': 'merge', 'landed': False, 'declined': 'merge: 422 not supported'}], 'once')

    def test_a_breach_hides_none_at_other_cells(self) -> None:
        self.expect(Script(ROW | {'o0': 'a|b|c'}).read(ROW).read(ROW).read({}), 'state', 'state')

    def test_a_write_in_doubt_excuses_only_the_branches_that_may_have_it(self) -> None:
        for doubter, broken in ('target', []), ('root', ['conflict']):
            self.expect(Script(ROW).set(doubter, {'r0': '0|a|-|-'}, unsure=True).merge(conflict='r0'), *broken)
        self.expect(Script({}).set('source', {'o0': 'a|b|c'}, unsure=True).diff({'o0': [['added']]}), 'diff')

    def test_definitions_must_join(self) -> None:
        for conflict, broken in ('', []), ('st0', ['conflict']), ('sc*', ['conflict']):
            self.expect(Script({'st0': 'v'}).set('source', {'st0': ''}).set('target', {'st0': ''}).merge(conflict=conflict), *broken)

    def test_leaving_out_excuses_only_what_was_left_out_and_only_there(self) -> None:
        for source, said, broken in ('source', 'rows p.r {}', []), ('source', 'rows p.other {}', ['conflict']), ('root', 'rows p.r {}', ['conflict']):
            self.expect(Script({}).merge('main', 'source', exclude=['r']).merge(source, conflict='?', said=said), *broken)

    def test_diffs_of_the_schema(self) -> None:
        self.expect(Script({}).set('target', {'sc0': 'v'}).diff({'sc0': [['added', 'schema']]}))
        self.expect(Script({}).set('target', {'sc0': 'v'}).diff({}), 'diff')

    def test_a_diff_after_a_merge_lists_only_the_branchs_work(self) -> None:
        def web() -> Script:
            return Script({}).set('root', {'o0': 'a|b|c'}).merge('root').set('target', {'o1': 'a|b|c'})
        self.expect(web().diff({'o1': [['added']]}))
        self.expect(web().diff({'o1': [['added']], 'o0': [['added']]}), 'diff')
        self.expect(web().diff({}), 'diff')
