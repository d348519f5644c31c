import {$, el, fill, badge, count, bytes, wait, span, secondsSince} from './view.js';

const headings = ['Fork', 'Owner', '#Time', '#In SQL', '#Waits', '#Running', '#Bytes', '#Connections', '#Last used', 'Verdict'];

export async function refresh(call) {
  const by = $('by').value;
  let rows;
  try {
    const top = await call('top', {by});
    const gaps = (top.gaps ?? []).map(gap => el('span.warn', `Figures may be too low. ${gap.node}: ${gap.reason}.`));
    rows = [...gaps, ...top.branches.map(row)];
  } catch (error) {
    rows = [el('span.bad', error.message)];
  }
  if (by === $('by').value) fill($('usage'), headings, rows, 'No fork has any.');
}

function row(used) {
  const total = field => used.sql[field] + used.files[field] + used.objects[field];
  const time = seconds => seconds > 0 && wait(seconds);
  return [
    used.name, used.owner, time(total('seconds')), time(used.sql.seconds), time(total('queued_seconds') + used.lock_seconds),
    time(used.running?.[0].seconds), bytes(total('bytes_in') + total('bytes_out')), count(used.connections),
    used.last_used && `${span(secondsSince(used.last_used))} ago`, verdict(used),
  ];
}

function verdict(used) {
  if (used.clean) return badge('good', 'clean');
  if (used.losses) return badge('bad', 'incomplete');
  const refusals = (used.refusals ?? []).filter(refusal => refusal.kind !== 'retried');
  return refusals.length ? el('span', refusals.map(refusal => badge('warn', `${refusal.code} × ${count(refusal.count)}`))) : badge('quiet', 'unknown');
}
