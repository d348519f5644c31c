import {$, el, button, fill, badge, count, rounded, bytes, span, secondsSince} from './view.js';
import * as rates from './rates.js';
import * as tree from './tree.js';
import * as usage from './usage.js';

const pollEvery = 2000, conflictsShown = 20, refusalsKept = 8;
const opened = new Set(); // merges whose conflicts are on show
let timer, polls = 0, refused = [];

class Denied extends Error {}

async function call(name, request = {}) {
  const token = String.fromCharCode(...new TextEncoder().encode(sessionStorage.token ?? ''));
  const response = await fetch(`v1/${name}`, {
    method: 'POST', headers: {Authorization: `Bearer ${token}`}, body: JSON.stringify(request), signal: AbortSignal.timeout(10000),
  });
  const reply = await response.json();
  if (!response.ok) throw new (response.status === 401 ? Denied : Error)(reply.message);
  return reply;
}

async function poll() {
  clearTimeout(timer);
  if (!sessionStorage.token) return askForToken('');
  try {
    if (!document.hidden) {
      if (polls % 3 === 0) usage.refresh(call); // not awaited, since it waits for a silent node
      const [status, activity] = await Promise.all([call('status'), call('activity'), polls++ % 3 || tree.refresh(call)]);
      if (!sessionStorage.token) return;
      draw(status, activity);
    }
  } catch (error) {
    if (error instanceof Denied) return askForToken('That is not the admin token.');
    verdict('bad', `No answer from this node: ${error.message}`);
  }
  clearTimeout(timer);
  timer = setTimeout(poll, pollEvery);
}

function askForToken(refusal) {
  sessionStorage.removeItem('token');
  polls = 0;
  show(false);
  $('refusal').textContent = refusal;
  $('token').focus();
}

function show(signedIn) {
  for (const node of [document.querySelector('main'), $('verdict'), $('updated'), $('leave')]) node.hidden = !signedIn;
  $('login').hidden = signedIn;
}

function verdict(tone, text) {
  Object.assign($('verdict'), {className: `badge ${tone}`, hidden: false});
  if ($('verdict').textContent !== text) $('verdict').textContent = text;
}

function draw(status, activity) {
  show(true);
  $('updated').textContent = `Updated ${new Date().toLocaleTimeString()}`;
  const said = new Map(activity.nodes.map(node => [node.name, node]));
  const serves = node => node.up && said.has(node.name) && !said.get(node.name).problem;
  const troubles = [
    ...status.nodes.filter(node => !serves(node)).map(node => `${node.name} is not serving`),
    ...status.stores.filter(store => store.error).map(store => `no answer for ${store.store}`),
    ...(status.hosts ?? []).filter(host => host.problem && host.state !== 'joining').map(host => `row host ${host.name} is unwell`),
  ];
  if (troubles.length) verdict('bad', troubles.slice(0, 3).join(', ') + (troubles.length > 3 ? ', and more' : ''));
  else if (activity.settled) verdict('good', 'Healthy');
  else verdict('warn', 'Groups are moving');

  $('totals').replaceChildren(...[
    ['Live branches', count(status.branches)],
    ['Kept for descendants', count(status.retired)],
    ['Awaiting reclaim', count(status.discarded)],
    ['Storage held', bytes(status.stores.reduce((sum, store) => sum + store.held.bytes, 0))],
    ['Merges in progress', count(status.merges.length)],
    ['Nodes serving', `${status.nodes.filter(serves).length} of ${status.nodes.length}`],
  ].map(([name, value]) => el('div', el('dt', name), el('dd', value))));

  const cores = rates.record(activity);
  fill($('nodes'), ['Name', 'State', '#Groups', '#Leads', '#Cores', '#Memory', '#Up for'], status.nodes.flatMap(node => {
    const own = said.get(node.name) ?? {}, known = own.uptime_seconds > 0;
    const state = !node.up ? badge('bad', 'down') : own.problem || node.aside ? badge('warn', 'not serving') : node.draining ? badge('warn', 'drained') : badge('good', 'up');
    const row = [
      el('span', node.name, ' ', el('span.quiet', node.address)), state, node.groups, node.leads,
      cores.has(node.name) ? rounded(cores.get(node.name)) : '', known ? bytes(own.memory_bytes) : '', known ? span(own.uptime_seconds) : '',
    ];
    return known && own.problem ? [row, el('span.quiet', own.problem)] : [row];
  }), 'This node has not joined a cluster.');

  const plain = status.plain ?? [];
  fill($('stores'), ['Store', '#Versions', '#Size', '#Write-back'], [
    ...status.stores.map(store => store.error
      ? el('span', `${store.store}: `, el('span.bad', store.error))
      : [store.store, count(store.held.versions), bytes(store.held.bytes), writeBack(plain.find(p => p.store === store.store))]),
    ...(status.hosts ?? []).map(host => host.problem
      ? el('span', `rows on ${host.name}: `, el('span.bad', host.problem))
      : [`rows on ${host.name} (${host.state})`, count(host.held.versions), bytes(host.held.bytes), '']),
    ...plain.flatMap(p => (p.paths ?? []).slice(0, 5)).map(path => el('span', el('code', path.path), ' ', el('span.warn', path.reason))),
  ]);
  // Refused merges stay in view, since landed ones would push them out within seconds.
  const seen = new Set(refused.map(merge => merge.id));
  refused = [...status.recent.filter(merge => merge.state === 'refused' && !seen.has(merge.id)), ...refused].slice(0, refusalsKept);
  drawMerges([...status.merges, ...refused, ...status.recent.filter(merge => merge.state !== 'refused')]);
}

function writeBack(plain) {
  if (!plain) return '';
  if (!plain.attached) return `attaching: ${count(plain.adopted)} paths`;
  const lag = plain.pending ? `${count(plain.pending)} waiting, ${span(plain.lag_seconds)} behind` : 'current';
  return el('span', lag, plain.diverged > 0 && el('span.warn', `; ${count(plain.diverged)} diverged`));
}

function drawMerges(merges) {
  const tones = {committed: 'good', refused: 'warn', aborted: 'bad'};
  fill($('merges'), ['Branch', 'Into', 'State', 'Conflicts', '#Started'], merges.flatMap(merge => {
    const conflicts = merge.conflicts ?? [], isOpen = opened.has(merge.id);
    const flip = () => {
      if (!opened.delete(merge.id)) opened.add(merge.id);
      drawMerges(merges);
    };
    const row = [
      merge.branch, merge.into, badge(tones[merge.state] ?? 'quiet', merge.state),
      conflicts.length > 0 && button(`merge ${merge.id}`, `${isOpen ? '▾' : '▸'} ${count(conflicts.length)}`, flip), `${span(secondsSince(merge.started))} ago`,
    ];
    const rest = conflicts.length > conflictsShown && el('p.quiet', `And ${count(conflicts.length - conflictsShown)} more; "tine merge --dry-run" lists them.`);
    return isOpen ? [row, el('div', conflicts.slice(0, conflictsShown).map(conflict), rest)] : [row];
  }), 'No merges yet.');
}

function conflict(c) {
  const side = name => [el('dt.quiet', name), el('dd', c[name] ? el('code', clipped(JSON.stringify(c[name]))) : el('span.quiet', 'absent'))];
  return el('div.conflict',
    el('span.quiet', `${c.store} `), el('code', [c.table, c.key].filter(Boolean).join(' ')), el('span.label', c.kind.replace('_', ' ')),
    c.detail && el('div', c.detail), el('dl', ['base', 'ours', 'theirs'].flatMap(side)));
}

const clipped = text => text.length > 400 ? `${text.slice(0, 400)}…` : text;

$('login').onsubmit = event => {
  event.preventDefault();
  sessionStorage.token = $('token').value.trim();
  $('token').value = '';
  poll();
};
$('leave').onclick = () => {
  sessionStorage.removeItem('token');
  location.reload();
};
$('by').onchange = () => usage.refresh(call);
let typing;
$('search').oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(() => tree.refresh(call).catch(() => {}), 150); // the next poll reports a failure
};
poll();
